package raftlog

import (
	"testing"
	"time"
)

// The witnesses hold up the campaigns of both replicas, and then agree to both at once.
func TestCampaignsThatWereHeldUpDoNotSplitTheVote(t *testing.T) {
	for held := time.Duration(1); held <= 20; held++ {
		s, leader, second, _ := servingSite(t)
		agree, term := s.advise, leader.Term()
		s.advise = func(*Replica) Advice { return Advice{LogInDoubt: true} }
		s.cutPower(s.machines...)
		s.start(leader, second)
		s.run(time.Second, func() bool { return leader.Trust().DelayedByDoubt && second.Trust().DelayedByDoubt })
		s.run(held*siteElection/3, func() bool { return false })
		s.advise = agree
		if s.mustServe(leader, second); s.leaders[term+1] == 0 {
			t.Errorf("after a wait of %v, nobody has won the first term", held*siteElection/3)
		}
	}
}
