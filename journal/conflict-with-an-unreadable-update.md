# Other content was acknowledged beside an unreadable update

**Found by** a review of the retry of failed reads, and shown in the simulator. While the owner could not read its acknowledged update, it answered
other content for the same base round with 202 instead of 409, and one of the two was then superseded.

**Cause.** Only loaded updates were compared.

**Fix.** The id in the name of a file that could not be loaded is compared too.

**Cost.** If both copies are destroyed, that base round takes only the same content again.

**Test.** `test_other_content_conflicts_with_an_own_update_that_cannot_be_read`.
