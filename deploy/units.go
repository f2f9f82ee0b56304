// Package deploy holds the files with which an operator runs and watches a network.
package deploy

import _ "embed"

// Service is the systemd unit of one node.
//
//go:embed keelhaul@.service
var Service []byte

// Target is the systemd target of all the nodes on a host.
//
//go:embed keelhaul.target
var Target []byte
