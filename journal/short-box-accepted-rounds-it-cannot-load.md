# A box accepted archive copies that exceed its memory

- **Found by** an independent test, in two forms. Beside a box with memory for 3 models, the others kept 12 models in `rounds/`. And after the rollback of a large model, the repair chose a box that cannot load the large rounds again and again, so they stayed at 2 copies.
- **Cause.** One test, two buffers of the latest model, decided for every round. A new round needs four buffers, and an old one has its own size.
- **Fix.** A round above the held one needs the memory to follow the rounds. For any other, the box remembers the size once a fetch has lacked the memory, and then refuses, so that the next peer takes the copy.
- **Why the simulator missed the first.** There, such a box downloads most proposals whole before they commit.
- **Cost.** The repair of such a round takes one more check, also after each restart of that box.
- **Tests.** `test_box_with_memory_for_three_models_that_misses_the_proposals_does_not_delay_the_archive` and `test_box_refuses_the_copy_of_a_round_that_exceeds_its_memory_after_a_rollback`.
