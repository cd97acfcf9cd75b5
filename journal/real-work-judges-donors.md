# Real work judges a donor too

Trials alone used to decide whether a donor was sound. They leave from the fleet's own socket and carry four pages a message. Writes leave from the workers' sockets and carry fifteen.
So a trial could pass for ever where no write did, and each pass cleared the donor.

Now a write, grant or sync counts against a donor if it goes unanswered three times, and the donor passed a trial between its first sending and its last.
A donor that is merely behind answers in order, so it passes no trial while older work waits. If more than half of the donors lose repeats or are avoided, none is blamed: that is overload, or the host's own link.

No trial can show that such a fault has ended. So the donor is avoided for 0.5 s and then gets work again. The time doubles with each lapse, up to 16 s, and from the third the donor is ailing.

**Cost.** While the fault lasts, the donor is taken back every 16 s, and some writes wait for the next verdict. Status does not name it in between. After a repair it can stay unused for 16 s.

**A mistake on the way.** The first form asked whether the donor's *latest* pass lay between the two sendings. Trials come every 100 ms and late repeats every 250 ms, so it never did, and writes hung again after two verdicts.
The request now remembers the first pass that it outlived.

**Not built.** Sending repeats from another socket would cure a bad flow without a verdict, and also where the donor cannot be avoided. But workers own their sockets and poll them.
