# Two wrong clocks among 11 machines expired new objects

**Found by** the tester of clocks and procedures, a model. After a power failure, two metadata servers booted a year ahead, 12 s before the storage
servers. They were a majority of the three votes, so a pass took their time as confirmed.
[The cause, the fix and the tests](clock-jump-expires-objects.md) are those of a jump of all clocks.
