# Fresh proof before a free or a loss

[The manual](../docs/architecture.md#what-cannot-be-undone) has the rules. The options that were not chosen were reasoned about, not built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is "fresh"? | An answer to a request with a higher number | A gap in the host's clock. A suspended machine shows none, and a partition hides it for some donors |
| What if the host is paused between the word and the free? | The free has a deadline on the donor's clock, read before the keepers were asked | Checking again just before sending. That only narrows the window |
| Who waits for the keepers? | The fleet. The copy leaves its slot at once, and returns as a stray if the word fails | The repair loop. Slots would stay taken, and every caller would need a state for it |
| Who could hold a page? | Every donor that is not forgotten | Only those that were out of touch for long enough to rescue. Donors also rescue for a host that they hear, and old copies lie anywhere |
| How is a census consistent, with pages moving? | A change of any generation starts it again, and denials count only after it | A time limit, which fails on a slow host and on a suspended one |
| Where does a fifth copy go? | It is a spare, which only its donor records | More slots. Any number fills up |
| What about a free that is still on its way when the copy is listed? | A list voids earlier frees | Never adopting such a copy. Then it takes room that a full fleet needs for the repair |
| What about a clone that a late grant makes again? It has the parent's newer pages | The donor remembers each host's last 1,024 frees | Auditing exact versions. A store cannot take an older page, so that copy could never be completed |

The simulator used to count only the copies that a record named at that moment. It now counts one until it is freed, and checks the extent at the free.
