// Package witnesses keeps sequencers whose disks have gone back from giving a promise's number away again (G4). A Guard
// asks the other nodes what they know before an election, and an AnchorWriter keeps this node's own last promise
// outside its data directory.
package witnesses
