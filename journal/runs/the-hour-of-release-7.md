# An hour with 30 million accounts

## The question

Does an hour at 40,000 requests a second, with 30 million accounts and pruning, pass its audit, and do memory and disk stay flat? [The last hour](machines-of-release-6.md#the-hour) had no audit.
One machine cannot answer that: the nodes and the history need over 100 GB of disk, and a quiet host for the whole time.
