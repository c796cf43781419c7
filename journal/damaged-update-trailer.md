# Damage to an update's manifest was noticed only at a restart

- **Found by** an independent test of disk faults. One bit flipped at the end of each copy, 40 heartbeats apart. Both stayed in `holders`, and an orderly restart lost the update.
- **Cause.** The periodic check read only blocks of the vector, while a start needs the trailer too.
- **Fix.** Each check decodes the trailer with the function that a start uses, and writes a damaged one again from memory. Dropping the copy instead would lose a last one. A round's verification already reads its whole record and model.
- **Cost.** One small read per held update every 2 heartbeats.
- **Test.** `test_cut_off_site_replaces_a_damaged_copy`, for the trailers.
