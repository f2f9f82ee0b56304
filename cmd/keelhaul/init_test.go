package main

import (
	"strings"
	"testing"
)

func TestAHostIsANameThatACertificateCanHoldOrAnAddress(t *testing.T) {
	for host, want := range map[string]bool{"a.example": true, "::1": true, "a:1": false, "é.example": false, "": false} {
		if isHost := !notAHost(host); isHost != want {
			t.Errorf("%q is taken for a host: %t", host, isHost)
		}
	}
}

func TestInitDoesNotSayThatATestNetworkCanBeOpenedToThePublic(t *testing.T) {
	advice := (&initCmd{Testing: true, Workload: "full"}).adviceOnOpening()
	if !strings.Contains(advice, "Never open") {
		t.Errorf("the advice is %q", advice)
	}
}
