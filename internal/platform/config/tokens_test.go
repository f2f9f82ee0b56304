package config

import (
	"slices"
	"testing"
)

func TestNodeTokensAreValidOnceEachAndInAnyOrder(t *testing.T) {
	n := smallNetwork(t)
	checker := must(n.NodeTokens("settlement"))
	var used []string
	for run := range uint64(maxTokenRuns + 2) {
		sender := must(n.NodeTokens("gateway"))
		sender.run = run
		tokens := []string{sender.issue("settlement"), sender.issue("settlement")}
		slices.Reverse(tokens)
		sender.issued["settlement"].Store(tokenWindow) // The next token takes the first one's place in the window.
		for i, token := range append(tokens, sender.issue("settlement")) {
			if _, ok := checker.Check(token); !ok {
				t.Fatalf("token %d of run %d is refused", i, run)
			}
			used = append(used, token)
		}
		for i, token := range used {
			if _, ok := checker.Check(token); ok {
				t.Fatalf("after run %d, token %d is accepted again", run, i)
			}
		}
	}
}

func TestANodeTokenCannotBeGivenAnotherNumber(t *testing.T) {
	n := smallNetwork(t)
	raw := must(tokenEncoding.DecodeString(must(n.NodeTokens("gateway")).issue("settlement")))
	raw[serialBytes-1]++
	if _, ok := must(n.NodeTokens("settlement")).Check(tokenEncoding.EncodeToString(raw)); ok {
		t.Error("the changed token is accepted")
	}
}

func BenchmarkNodeToken(b *testing.B) {
	tokens := must(smallNetwork(b).NodeTokens("gateway"))
	for b.Loop() {
		if _, ok := tokens.Check(tokens.For("host:1")); !ok {
			b.Fatal("the token is refused")
		}
	}
}

func TestNoOtherRunLocksASenderOut(t *testing.T) {
	n := smallNetwork(t)
	checker := must(n.NodeTokens("settlement"))
	current := must(n.NodeTokens("gateway"))
	var used []string
	for round := range uint64(2) {
		for run := range uint64(maxTokenRuns) {
			other := must(n.NodeTokens("gateway"))
			other.run = current.run + 1 + round*maxTokenRuns + run // Its clock was ahead.
			checker.Check(other.issue("settlement"))
		}
		used = append(used, current.issue("settlement"))
		if _, ok := checker.Check(used[round]); !ok {
			t.Errorf("in round %d, the current run's token is refused", round)
		}
	}
	if _, ok := checker.Check(used[0]); ok {
		t.Error("a token is accepted again after its run was closed and opened")
	}
}
