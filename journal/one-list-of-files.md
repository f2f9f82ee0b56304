# One list of each store's files

**Problem.** `recover` wrote new directories from the files that it knew. Release 6 added `chain-archive`, `record-roots`, `imports/` and
an engine whose history cannot be made again, and a recovery dropped each (bugs 4005 to 4007, 4019, 4020).

| option | why not, or why |
| --- | --- |
| Copy every file that `recover` does not know | `record-forked`, `log-incomplete` and `history-lost` must not survive, and the next such mark would. |
| A list in each store's package | Sixteen files of three lines, and `pack`, which may import no role, could not read them. |
| One package, with a list for each store | Chosen. The names stand twice, but a test of a lived network fails if they differ. |

A file is *remade*, *salvaged* by its store's own code, or *carried* as it is. `recover` copies what is carried, `pack` ships what is public,
and `harness.CheckInventory` fails on a file without a line, after each step of `TestLife`. The list cannot tell that a salvaged file is in
fact written: that takes a test for each, as for the roots.

**Engines.** A successor copies their directories, and does not move them. An engine that is ahead overwrites its undone blocks, and a
recovery erases nothing. Hard links would do for the tables, but not for the files that the library appends to.

**The check of a backup** plans a successor with the backup's own directory as the configuration. The operator's directory would have
been closer to a real recovery, but a machine that makes backups may lack the sequencers' keys and their password.
