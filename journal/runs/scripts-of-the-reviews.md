# The scripts of the independent reviews, and a network of 818bb0a

An independent check ran all these scripts, at commits 862be762 to 44da54ed. It found one wrong answer,
[bug 1200](../bugs/1200-overlapping-polls-repeat-blocks.md), and no loss. The host had a load of 100 to 200, so five
scripts of old bugs, and one of stress, failed there and held in their one run on 16 quiet cores.

Another tester ran them again on the final code, `bdc85cd9`, with the machine's 32 cores free, and every result was as below. The 82
held, and so did all adapted copies, the 13 of 818bb0a, that commit's network and the copied command. Bug 15 showed as two long
gaps, bug 18 as 12 broken promises of 397,384, and bug 108 as a gap of 1.15 s. Of the 24 originals that no longer fit, only that
of 68 ran again. `TestUsers` of 818bb0a did not.

## The 109 scripts of bugs 1 to 139

| Unchanged | Number | Which |
|---|---|---|
| Hold | 82 | Those of 22, 89, 101, 115 and 134 needed the quiet cores. Bugs 21 and 22 are still partly open. |
| Show an open bug | 3 | 15: gaps of 1.2 s, and nothing broke. 18: 214 of 381,021 promises broke. 108: a gap of 1.04 s. |
| Need what was removed on purpose | 16 | They expect plain `init` to fund every key ([498](../bugs/498-everyone-has-ether.md)). That of 114 takes `insufficient_funds` for its bug, and the others cannot start. |
| Do not fit since an earlier fix | 8 | 54, 63, 67 twice, 68, 70, 78 and 79. The bugs' files say why. |

At 818bb0a, 97 held. Copies of the 16 hold if the genesis funds every address. Adapted copies of the eight hold too, and
each shows its bug at 0ab025f. A second tester read the changes, and found them as strict, but for the two of 67: a
[gap](../gaps.md) now bounds their backlog. The third script of 67 still has a real outage of seven minutes.

Two scripts hold without showing much. That of 136 has its first request refused. That of 49 gets no receipt with today's
client. With the client of 818bb0a, it kept all 5,459 verdicts.

## The 13 scripts of the reviews of 818bb0a

The eight of users' cases hold, and so do three of stress. The 38 public cases held once, and then found bug 1200.

The fourth script of stress allows 40 s for the chains to reopen after an override. On the final code, with all its 27 million
accounts, that took 36 s. Earlier, on the busy cores, it had taken 233 s, in which the leader got about 43 s of processor time.
Neither run had an election.

## A network of 818bb0a

Sixteen nodes of 818bb0a ran on a real disk, at about 1,500 requests a second, with one lag. All were killed under that
load, and then upgraded as the changelog says, through `finish-upgrade` and new certificates. The nodes were started by
hand, not by systemd. One Go client of 818bb0a ran throughout, and recorded its own share of the load.

It checked each of its receipts and verdicts, each leg's place, the hashes of all blocks, and each of its accounts'
balances, nonces and penalties. It did so after the first start, after more load, and after another kill of all nodes.
Nothing was missing or changed in two runs, with 10,712 and 8,125 receipts from before the kill, and 73,312 in all.

That commit's examples and commands worked on the upgraded network. Its operator's commands cannot read `network.toml`
once a certificate is revoked. Its own `TestUsers` passes against new nodes, but for two parts that meet changes made on
purpose: a nonce gap has code 6 in `eth_sendRawTransactionSync`, and the OpenRPC document differs.

The command, copied out of the checkout, gave a promise as the README says, and another after it resumed the network.
