// Package config reads and writes a network's configuration directory. The directory holds the genesis, which is
// public and never changes, the topology, which says where each node runs, and the nodes' keys and certificates:
//
//	genesis.json   network.toml   ca.crt   keys/NAME.crt   keys/NAME.key   keys/NAME.signer
package config
