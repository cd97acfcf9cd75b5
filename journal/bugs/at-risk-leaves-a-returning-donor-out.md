# `at-risk` left a returning donor out of its rack

**Found by** a model that tested the operator's tools, in 0.7.0.

**How it showed.** A donor of a named rack was silent as the command began, and back in the last 0.2 s of its wait. The command said that no process would lose pages, though one had all its pages in those racks.

**Cause.** A rack's donors are found among those that answer. The command relied on hosts counting the rest as lost, but asked them 1.5 s after it had judged that.

**Fix.** Every donor that missed the survey is named in the question.

**Test.** `test_a_donor_that_missed_the_survey_counts_as_lost_though_its_host_hears_it`.
