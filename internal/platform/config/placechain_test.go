package config

import (
	"bytes"
	"testing"
)

func TestTheNodesThatASuccessorGivesItsChainsCanServeHTTPS(t *testing.T) {
	n := createWithHTTPS(t)
	next, files := n.Topology, map[string][]byte{}
	next.Nodes[len(next.Nodes)-1].HTTPS = true
	placed := []Node{must(n.PlaceChain(&next, "skerry", files)), must(n.PlaceChain(&next, "holm", files))}
	must(0, replaceFiles(n.Dir, files))
	for _, node := range placed {
		if _, err := n.PublicTLS(node); err != nil || !node.HTTPS {
			t.Errorf("%+v cannot serve HTTPS: %v", node, err)
		}
	}
	if count := bytes.Count(n.trustedCertificatesExcept(""), []byte("BEGIN CERTIFICATE")); count != 3 {
		t.Errorf("%d certificates are trusted, want those of the gateway and of both nodes", count)
	}
}
