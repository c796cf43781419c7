# A second retired directory with the same name and id failed the command

- **Found by** reading the enrolment code, and reproduced in a unit test: `Directory not empty`, in the step after the commit.
- **Cause.** `.retired/NAME-ID` assumed that an id is issued once. A recovery that abandons an enrolment issues it again.
- **Fix.** Later directories get the suffixes `.2`, `.3` and so on. None is overwritten.
- **Test.** `test_directories_with_the_same_name_and_id_are_all_retired`.
