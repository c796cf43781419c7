# Memory that failures kept

- **Found by** an independent test of the clients: abandoned downloads took a peer with an 80 MB model to 1,530 MB. NaN updates and failed trainers grew likewise.
- **Cause.** An error that passes through a future forms a cycle with its frames, which hold the buffers until a garbage collection.
- **Fix.** The API drops the tracebacks of the errors that it handles, and a stopped trainer releases its shared files. `traceback.clear_frames` was rejected, since it skips the running frame, which holds the model.
- **Cost and limits.** None.
- **Test.** tests/unit/training/test_trainer_lifecycle.py, tests/api/test_request_limits.py
