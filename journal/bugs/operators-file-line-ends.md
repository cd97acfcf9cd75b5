# An operators file with other line ends lost keys

**Found by:** A model, testing the unchanged programs.

**How it showed.** With carriage returns alone, only the first key counted, and nothing said so.

**Cause.** The rest passed for that line's comment.

**Fix.** CR, NEL and the Unicode line separator end a line too.

**Cost.** None.

**Tests.** `NoKindOfLineEndHidesAnOperator`, in `src/admin/admin_test.cpp`.
