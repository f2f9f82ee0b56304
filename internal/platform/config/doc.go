// Package config describes a network: its genesis, which is public and never changes, and its topology, which
// says where each node runs. A configuration directory holds both, and the nodes' keys:
//
//	genesis.json   network.toml   ca.crt   keys/NAME.crt   keys/NAME.key   keys/NAME.signer
package config
