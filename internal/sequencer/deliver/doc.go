// Package deliver takes the legs of decided promises to their chains. It lies beside the path of a request: a receipt
// leaves at the commit, since the legs are then on a majority of disks, and their blocks wait for them.
//
//   - Streams send the legs. Any replica can, since every book has them, also by way of a relay.
//   - A Tracker knows which legs have arrived.
//   - A Notifier tells that to the gateways whose clients wait for it (G22).
package deliver
