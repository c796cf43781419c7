# Four limits that no fix can remove

A review argued each of these, and the arguments hold.

| limit | argument |
| --- | --- |
| A site that is destroyed before its upload loses its updates | Only a copy in another site saves them, which is `--acknowledgement remote`. As the default, 13 boxes with 80 MB on 10 Mbit/s would need 832 s in a period of 300 s, and a cut-off site could acknowledge nothing. The loss is [reported](lost-update-reported-late.md) |
| A disk snapshot runs while all peers that know of its later votes are away | The peer and all that it can ask have the state that they would have after a power loss at the snapshot's time. To wait for the absent ones would stop a connected majority |
| A minority grows its updates slowly | A warm-up of the learning rate on some boxes gives the same updates. Only a bound from outside, `--max-update-norm`, tells them apart |
| Several machines make the same arithmetic mistake | Every check is a second computation by another machine. A crash, a pause or a cut link causes no such mistake |
