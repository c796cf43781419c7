# `recover` failed once the log of changes exceeded 8 MiB

- **Found by** an independent test on real processes. After five `model set` with a header of 1.8 MB, `recover` failed with "connection closed" through every survivor but the plan's source.
- **Cause.** The answer to `GetParent` had the whole log in one frame, although the caller kept only the entries that it lacked.
- **Fix.** `GetParent` names the caller's roster version. A survivor with a newer roster is refused earlier, so the answer normally has no change, or only that of a kept vote.
- **Elsewhere.** A catch-up already sends pages. The other checkpoints travel over HTTP or in files.
- **Cost.** One field in the request.
- **Test.** `test_survey_works_through_each_survivor_with_a_log_above_the_frame_limit`.
