# Status and `ok-to-stop` promised a repair between donors that could not reach each other

**Found by** a model.

**How it showed.** A new rack's firewall admitted hosts and operators, but no donors. Status was ok, and `ok-to-stop` said yes. Once that donor was gone, every page kept one copy, and nothing named the cause.

**Cause.** Donors pull repairs from each other, but the commands judged only hosts' paths.

**Fix.** A donor says when it last heard each other donor. After 15 s without contact, status shows `PATH_DOWN` and promises no repair, and `ok-to-stop` refuses any third donor. A count of unanswered calls would be quicker, but would go on blaming a donor for 10 s after it had come back.

Another model then found two gaps. Behind a stateful firewall, a donor hears the others' calls while its own all fail, so a call now counts as contact only while its own do not. And donors were excused for their first 15 s. Status still excuses them, but `ok-to-stop` gives them 5 s to meet, and then refuses.

**Cost.** One such path holds up maintenance, even in a fleet that could repair around it. A donor of 0.6.0 shows only the donors that it has never heard.

**Test.** `test_no_repair_is_promised_between_donors_that_cannot_reach_each_other` and `test_nor_with_a_new_donor_whose_calls_are_dropped`, in `tests/faults/reports/test_verdicts.py`.
