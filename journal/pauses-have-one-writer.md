# Pauses have one writer

A recovery from a backup takes the pauses from the operator's `notes.json`. Every tool that can reach a sequencer writes that
file, and `admin finish-upgrade` notes what older tools have left.

## The problem

The record has no pauses, so no backup has them. Release 4's tool wrote no notes. A successor therefore reopened a chain that
this tool had paused (bug 1968), or paused one that it had resumed (bug 2152).

## The options

| option | verdict |
| --- | --- |
| Put the pauses into the record. | A pause must work while settlement is down, and a backup would still lack the later ones. |
| A field in the order says that its tool writes notes, and the sequencers refuse an order without it. | This was the plan. But release 5's tool writes notes and lacks the field, so it would lose the command that stops a chain in an emergency. |
| **The handshake refuses the tools that write no notes.** | Chosen. They speak version 12 of the protocol at most, and release 6 needs 13. `finish-upgrade` runs only once every node has release 6. |

The tools of four old releases were tried against this one's sequencers, and each was refused.

## What else kept the notes wrong

The old tool was not the only way.

- `finish-upgrade` reported success when it had found no leader, or could not write the file. It now fails, and can be run again.
- It noted the end of a pause only for a chain that was accepting. A leader's word now counts whatever else closes the chain.
  For that, a leader shows the old log's pauses even before it has decided an override.
- A follower's old status could overrule a note (bug 2321).
- A resumption went ahead although its note could not be written. It is now refused. A pause still goes ahead, with a warning,
  since an emergency must not wait for the operator's disk.
- A pause was noted only once settlement had confirmed it (bug 2320). It is now noted before it is ordered.

An order from another copy of the directory is noted in that copy, and reaches this one with its next `backup`.
