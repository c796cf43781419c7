# A periodic export failed for good

**Found by** an independent test of the upgrade from 0.2.4, on real processes.

**Symptom.** `export --output FILE` refused to replace a file that 0.2.4 had exported more than 20 rounds before. A copied export has the same fate.

**Cause.** Without the extended attribute that names the round, only the last 20 records were searched.

**Fix.** The search covers every unpruned round, the newest first. A file of another size than the model is refused without a search.

**Cost.** An edited model of the same size is refused only after every record has been read.

**Test.** tests/cluster/test_export.py.
