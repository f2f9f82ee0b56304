// Package witnesses keeps sequencers whose disks have gone back from giving a promise's number away again (G4). A Guard
// asks the other nodes what they know before an election, and checks each that it has not heard when that returns.
package witnesses
