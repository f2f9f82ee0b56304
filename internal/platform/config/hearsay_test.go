package config

import "testing"

func TestANodeWithAnOldFileLearnsAnyRevocationFromMostMembers(t *testing.T) {
	n := smallNetwork(t)
	for _, name := range []string{"second", "third"} {
		if _, err := AddNode(n.Dir, NewNode{Name: name, Role: Settlement, Host: "127.0.0.1"}); err != nil {
			t.Fatal(err)
		}
	}
	n, err := Load(n.Dir)
	if err != nil {
		t.Fatal(err)
	}
	for _, teller := range []string{"second", "second", "chain", "stranger", "third"} {
		if n.HearRemoved(teller, []string{"chain"}); n.IsRemoved("chain") != (teller == "third") {
			t.Fatalf("after %s has said so, the chain is removed: %t", teller, n.IsRemoved("chain"))
		}
	}
	if told := n.RemovedToTell(); len(told) > 0 {
		t.Error("the node passes on", told)
	}
}
