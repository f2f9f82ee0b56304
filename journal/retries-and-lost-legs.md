# Retries after an outage, and legs lost in a power cut

[An independent check](runs/check-of-the-new-path.md) failed in two ways. This entry records the cause of each failure
and its fix. The audit's rules, the schedules and the load's retries are unchanged. Neither failure recurred in
[the repeat of that check](runs/check-of-the-new-path.md#the-repeat-after-the-fixes).

## Honest retries kept the network overloaded

### The cause

A client that gets `outcome_unknown` sends all its pending requests to another gateway. The leader gave that answer to
repeats of old promises far too readily, so each decline made more repeats. Two defects combined:

- The signer's cache knew a batch by its address in memory, and a batch that is read from the disk has a new address
  each time. So every frame read, hashed and signed its old batches again, and pushed useful entries out of the cache.
- The queue held 2,048 batches, but counted a new batch wherever two neighbouring repeats did not have consecutive
  promises. The repeats of many clients are interleaved, so eight full frames filled the queue.

The check's logs do not count declines. That these defects caused its overload is therefore inferred from its record of
early `outcome_unknown` answers, and from the measurements below.

### The options

| option | judgement |
| --- | --- |
| Only lengthen the queue | The work for each repeat stays, so the answers would come after the gateway has given up. |
| Sign old batches on several cores | A flood of repeats could then take the cores that new receipts need. |
| Sort all waiting repeats, and sign each batch once in a round | It needs no cache, but every round signs again, and every repeat waits for a whole round. |
| Keep every tree for a minute | It takes 150 MB at all times, and a new leader has none of the trees. |
| **Cache old signed batches by sequence number, and bound the wait** | Chosen, and the only one built. |

The cache holds 64 MiB, which is about eight seconds of the design load, and evicts at random. A repeat is declined only
after it has waited 2 s, or when 400,000 requests or 32,768 frames are waiting. One goroutine still does all this work,
so a flood takes one core and no new receipt waits for it. `keelhaul_sequencer_repeats_declined_total` counts declines.

The price is that the cache keeps its memory until the process ends or its book is replaced. Also, under a flood an old
repeat now waits 2 s for its `outcome_unknown`, and takes room in its gateway for that long.

### The effect of each change

`TestABurstOfOldRepeatsIsAnsweredWithOneReadOfEachBatch` repeats 4,096 requests from 64 old batches, shuffled, in frames
of 256. The times are from three runs each on a busy machine, with the disk in memory.

| change | without it | with it |
| --- | --- | --- |
| The cache | about 1,000 reads and signatures; 140 to 205 µs a repeat | 64 reads and signatures; 8 to 54 µs a repeat |
| The larger queue | 2,048 repeats are declined | none is declined |

Both changes together were run with steady.json at 40,000 requests a second, with 500,000 accounts, on one machine. Each
cell is one run, and every audit was clean.

| faults of all sequencers | before | after |
| --- | --- | --- |
| 32 cores: killed 2.3 s into a stall, and down for 3.5 s | normal within 2.2 s of the restart | not run |
| 12 cores: stalls of 4.6 s and 5 s, 0.3 s apart | normal within 6.1 s; 9,600 unanswered | normal within 4.1 s; 7,206 unanswered |
| 12 cores: stalls of 4.6 s and 3.5 s, 1 s apart | **still overloaded when the load ended, 15.9 s later**; 23,332 unanswered | normal within 7.9 s; 3,256 unanswered |

*Normal* means the full rate with no unanswered request, in reports that are 2 s apart. The first two schedules did not
start the loop. The third was chosen to leave many promised requests unanswered and then let them grow old, and it
reproduced the failure: 26,000 to 33,000 receipts a second for 12 s. With the fix, the network worked off its backlog
at 54,000 to 59,000 a second, and gave 727,932 receipts in all instead of 515,807. The metric of declines was not read.

After the recovery, 130 to 790 requests a second were still refused. The second schedule shows that with and without
the fix. They are probably [the load's wrong nonces](outage.md), but their reasons were not looked at.

## A restarted chain sealed before it had its legs again

### The cause

A chain acknowledges legs before they are durable, and syncs its disk at each seal. In run O, brindle lost power 140 ms
after a seal, on a disk of 6 MiB/s, so it probably lost most of that block and all of the next. After a restart, overdue
seals waited for the sequencers' legs for at most `catchUpLimit`, 1 s, even while those legs were arriving.

Brindle was ready 1.56 s after its process was launched. Otterby, on the same machine with under half the load, took
0.87 s and missed nothing. Brindle missed exactly the end of its stream: the last 780 legs of one block and all of the
next. That fits a fetch that was cut off. The log does not say why the fetch was so slow.

The audit's rule was right. The 74 promises were behind legs that need never have missed.

### The options

| option | judgement |
| --- | --- |
| Sync before acknowledging legs | A slow disk would then stop promises, although the sequencers hold every leg durably. |
| Raise `catchUpLimit` | A chain that reaches no sequencer would wait longer for nothing. |
| Wait while legs keep arriving | It misses the case in which the first legs are still on their way after 1 s. |
| **Wait while a live sequencer reports legs that an overdue block may lack** | Chosen, and the only one built. |

The wait ends after `refetchLimit`, 5 s, whatever the sequencers say. So a source that trickles or lies delays a chain's
seals by at most that long after a restart or a pause. Legs for blocks that are not yet due do not prolong the wait. If
no sequencer reports missing legs, the limit is still 1 s.

A chain that needs over 5 s, or that hears from no sequencer in its first second, still seals without its legs. Those
promises are paid, and the audit's rule could then fail in the same way.

### The effect

In `TestARestartedChainFetchesItsLostLegsBeforeItSeals`, six lost legs take 3 s to arrive. Without the fix the block has
one of them, and with the fix it has all six. `TestASourceThatTricklesCannotHaltARestartedChain` checks the bound.
