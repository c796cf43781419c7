# The restart for a new layout overstated the memory, and leaked a model

- **Found by** an independent test: adding one class to an 80 MB model ended peers that had 40 MB more than a first start needs, and the resident memory grew with every layout.
- **Cause.** The check took the current usage as its base, which still had the ended `Peer`. Three things kept that alive: its reference cycles, the failed task's traceback in uvloop's signal handlers,
  and aiohttp's process-wide cache of middleware chains, which holds every application that has served a request.
- **Fix.** The base is measured once per process. Between two `Peer`s the traceback is dropped and the cycles are collected, and the API reaches its handlers through a list that it clears at its end.
- **What failed.** `gc.collect()` alone freed nothing on the asked peer: with 20 MB, its resident memory still rose from 188 to 319 MB over 7 layouts (307 MB before). With all three it stays at 174 MB.
- **Elsewhere.** No other process-wide cache holds a component.
- **Cost.** One garbage collection per restart.
- **Tests.** `test_later_buffers_do_not_count_as_the_base_of_the_process`, `test_restart_for_another_format_releases_the_previous_peer` and `test_ended_api_releases_the_owner_of_its_handlers`.
