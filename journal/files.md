# A file that someone edits must not change what a disk means

Decided: each data directory has a manifest, every file is read by one strict parser, and only test networks fund every
address. This holds.

## The problem

An independent review edited the configuration as operators do, and found bugs 496 to 500. The worst: with two of three
sequencers deleted from `network.toml`, the third signed alone, in all seven idle runs.

## Where the members live

| option | result |
| --- | --- |
| In the genesis | It changes the hash of every network, and the members could never change. |
| In the Raft log | The goal, but it needs learners and another reset of followers. A replica must also know its group before it has a log. |
| In a manifest on each disk, and compared when replicas connect | Chosen. It covers settlement too, and can stay as the first list once the log holds later ones. |

A manifest cannot protect an empty disk. A replica that is given both a shorter list and an empty disk is kept down by
its peers' refusal, and by what settlement, the chains and the anchors know.

## What a manifest is

The old marks were empty files, because damage changes contents and not names. A manifest with a checksum inside would
have turned one flipped bit into a node that needs an operator. A name cannot hold a list of members either. So the name
holds the digest of the content: a node computes the name that it needs, and reads the content only to explain a
mismatch. The file keeps the suffix `.owner`, so the previous release refuses a migrated directory with no new code.

The first version renamed the old mark and then renamed the new content over it, with one sync of the directory at the
end. The test that cuts the power after every change kept the second rename without the first, and left two owners. Each
rename now has its sync.

## Mistakes in a genesis

Refusing more values also refuses networks that already run with them, whose data must open. Checking only on an empty
disk would have let `status` and `pack` accept the mistake, and would have stopped a replaced machine of an old network.
So every command refuses, and the error gives one line for `network.toml`, `genesis_in_use`, which accepts that one
hash. `initialBalance` is not among the mistakes, since every earlier network has it.

`encoding/json` accepts a repeated key and does not say which field failed, so the decoder is its second version. Of the
copies of a genesis that we saved and mistyped in other ways, the rejected ones name a line, a field or a chain.

`init --workload` still funds every address, because the bench draws its keys at random. It now says never to open such
a network.

## Balances of single addresses

Crediting them when a table is made would have needed the same step wherever a table is cleared, loaded or imported. A
table stores only differences from the first balance, so the first balance became a function of the address, and no
stored format changed.

## Comments

Patching the operator's text in place keeps its layout, but fails on inline tables and dotted keys, which the parser
accepts. So the values are written afresh, and each comment is carried to its key. The library for that drops a comment
after `[[node]]`; the test found it, and we take those from its scanner.

## Names of gateways

A directory from a backup cannot know which numbers were given later, however many nodes it asks (bug 309). Forty random
bits need no memory, and deleted the sequencers' file of names.
