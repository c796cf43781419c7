# Live hubs were replaced

Found by runs of 4,000 and 10,000 peers on separate machines, and by a review. Two leads of the review had been fixed before: a hub no longer repeats a cached failure, and an idle hub is pinged before it expires.
Three causes remained. Each was reproduced in the simulator or in a unit test. That they are the causes of those runs is an inference, since the runs' logs are gone.

| how it showed | cause | fix |
| --- | --- | --- |
| The record of a killed coordinator's round had none of the 31 planned hubs | The testbed kills it as the round begins, before its first plan. A successor kept only the hubs of a plan, and otherwise took those of a new election attempt, which has another seed and no lead time. Every site had already dialled the first ones | A successor keeps the hubs of the round's first ballot too, unless that has stepped down |
| A hub was replaced as too slow, without a fault | Reports of overdue shards added up over the whole ballot. A hub that was a little late for a quarter of the sites was replaced, although it had received their shards by then | A site's report ends when its batch is accepted, so a quarter of the sites must be waiting at once |
| A live hub was replaced with a dead one | A liveness check counted only heartbeat responses, which pass through other peers. It expired a hub that answered every ping | The check pings all hubs, and an answer counts |

**Cost.** One ping for each hub in a liveness check.

**Tests.** `test_successor_keeps_the_hubs_of_a_coordinator_that_dies_before_its_first_plan`, `test_report_ends_when_its_site_submits_a_batch`, `test_liveness_check_of_a_dead_hub_keeps_a_hub_whose_responses_are_lost`.
