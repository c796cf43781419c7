# A rollback untied the tied tensors

- **Found by** an independent test. A fleet declared its ties with `model set --file`, switched to `compact`, and later rolled back to a round from before the declaration. One round later, 8,641 of 12,800 tied values differed. The command had said nothing.
- **Cause.** A rollback restored the kinds of its round. A file without a declaration, such as an edited export, kept the statistics and lost the ties. Only the [switch](ties-diverged-in-compact.md) had a check.
- **Fix.** Such a model keeps the ties of the latest declaration about its tensors, wherever its own values satisfy them, and the command prints the kinds. That holds in `exact` too, which rounds 16-bit tensors at random.
- **Rejected.** A refusal, as in the switch. The operator has already declared these ties, and a rollback is often urgent.
- **Elsewhere.** A rollback still restores the statistics of its round.
- **Cost.** A rollback no longer undoes a mistaken tie whose tensors are equal. A file with a declaration does.
- **Test.** `test_model_from_before_the_declaration_keeps_the_ties_that_hold_in_it`.
