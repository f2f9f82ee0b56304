# A chain does not take its host's word for a step of the clock

**Decided:** a chain counts on by the monotonic clock after a step, and follows the step only as far as the other roles do.

## The problem

Three things that a chain does by the time of day cannot be undone: it seals blocks, it tells the sequencers which blocks to close, and it leaves gaps. With a clock that was
an hour ahead for 3 s, it did all three ([bug 4100](bugs/4100-a-chains-clock-stops-it-for-an-hour.md)). With a clock that goes back an hour, it seals nothing, and its open promises break.

## Options

Only the last was built. The others fail by reading.

| option | why not |
| --- | --- |
| Only a gap needs settlement's word | The chain still seals ahead, by about 19 s for each settlement block. It is then closed until the true time has caught up. |
| Take the middle of the chain's, the sequencers' and settlement's time, always | A host with a chain often has settlement's leader too, and those two win. It also lets others' steps move a chain whose own clock is right. |
| Count the chain, each sequencer and settlement's leader as one vote each | One host has three of those five. |
| Read the clock that counts suspensions, and ignore all other steps | A clock that was slow and is put right must be followed. |
| **Notice a step by the monotonic clock, and follow it as far as every other role has** | Chosen. A step elsewhere moves nothing, and the chain serves through its own. |

A node that starts has counted nothing. There the word of either role is enough: a host that has just started does not lead settlement, and has no majority of the sequencers.

Steps of up to 6 s are followed as before, so that clocks which are a few seconds apart behave as they did. Taking such a step back closes the chain for 2 s at most.

## What is left

If the clocks of a chain, of most sequencers and of settlement's leader all go ahead, as on a network of one machine, no node can tell that from a suspension. The chain seals ahead,
and after the correction it is closed until that time comes. No promise breaks, since the sequencers know its gap, or get no window.

## Every role

The simulation now steps the clocks of each role in turn: its leader's, one node's or all, by ten minutes, an hour or a year, for 1 to 12 s. Of the first 32 seeds one failed, for
[settlement's clock](bugs/4812-settlements-clock-dates-a-payout-a-year-ahead.md). Gateways, oracles, sequencers and chains with standbys showed nothing. That has not run on separate machines.

We also suspected that a chain and its standby, which choose their gaps alone, could choose different ones and harm each other. A trial stopped the network for over 1,500 slots, started one
node, cut it off within 8 s, and started the other a minute later. In 12 seeds no promise was misjudged, and service came back each time, in some after a node had rebuilt. One seed ended with
the judge unable to read its first promises, which the oracle had pruned by then. That script takes a minute for each seed, and was not kept.
