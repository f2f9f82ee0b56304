// Package framecopies takes the requests off the links between the sequencers' leader and its followers.
//
// Under heavy load a follower asks the gateways for a copy of each frame that they send the leader. It keeps the copies
// in a [Store], and tells the leader their SHA-256 digests. The leader's [Sender] then omits from each Raft append just
// the frames that its follower has said that it holds, and the Store puts them back before Raft sees the append.
//
// # Invariants
//
//   - Raft, the log and the disks see only whole entries. An append that cannot be restored counts as lost.
//   - A digest names a frame's bytes, so a gateway that sends different copies changes no entry.
//   - A follower never waits for a copy, and there is no mode to fall back to. A frame whose copy is late or lost travels
//     in its append, as it does under light load, and costs no other frame a byte.
//   - An append waits for at most maxWait for its follower's word, and no follower waits for another.
//   - Each digest that a follower reports stands for one copy, and is used once. So an append that Raft sends again is
//     whole.
//
// journal/sharing.md compares this with followers that relay, and with separate stores.
package framecopies
