package raftlog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// adviseAsTheRolesDo has witnesses that are asked only if the trusted voters are too few, and only without a leader.
func adviseAsTheRolesDo(r *Replica) Advice {
	trust := r.Trust()
	return Advice{Ticket: trust.Incarnations, LogInDoubt: !trust.TooFewTrusted || r.Leader() != "", IsUpgraded: true}
}

// Guarantees: G17, G58.
func TestARestartBesideAReplicaThatCannotAcknowledgeDoesNotStopService(t *testing.T) {
	sicknesses := map[string]func(*machine){
		"hung disk": func(m *machine) { m.stallTicks = int(time.Hour / siteTick) },
		"slow disk": func(m *machine) { m.stallTicks = int(15 * siteElection / siteTick) },
		"deaf":      func(m *machine) { m.isDeaf = true },
	}
	for name, strike := range sicknesses {
		for seed := range uint64(24) {
			voters, restartsLeader, isSudden := 3+2*int(seed/4%2), seed%2 == 0, seed/2%2 == 0
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				s := newSite(t, seed, voters)
				s.mustServe(s.machines...)
				s.advise = adviseAsTheRolesDo
				restarted := s.leader()
				followers := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m == restarted })
				sick, healthy := followers[:voters/2], append(followers[voters/2:], restarted)
				for _, m := range sick {
					strike(m)
				}
				if !isSudden {
					s.run(4*time.Second, nil)
				}
				if !restartsLeader {
					restarted = healthy[0]
				}
				for range 3 {
					s.cutPower(restarted)
					s.start(restarted)
					began := s.now
					if s.mustServe(healthy...); s.now.Sub(began) > 18*siteElection {
						t.Errorf("the healthy majority has served again only after %v", s.now.Sub(began))
					}
				}
			})
		}
	}
}

func TestASlowReplicaCommitsABarrierIfNoWitnessAnswers(t *testing.T) {
	s, leader, restarted, slow := servingSite(t)
	s.advise = func(*Replica) Advice { return Advice{LogInDoubt: true, IsUpgraded: true} }
	slow.stallTicks = int(8 * siteElection / siteTick)
	s.run(4*time.Second, nil)
	s.cutPower(restarted)
	s.start(restarted)
	s.mustServe(leader, restarted)
}

// Settlement's election timeout is a second, and G22 allows three.
func TestALeaderSoonDoesWithoutAFollowerThatDiesAsTheOtherRestarts(t *testing.T) {
	s, leader, restarted, dead := servingSite(t)
	s.advise = adviseAsTheRolesDo
	s.cutPower(dead)
	s.cutPower(restarted)
	s.start(restarted)
	began := s.now
	s.mustServe(leader, restarted)
	knownbug.Expect(t, 5223, func() error {
		if took := s.now.Sub(began); took > 3*siteElection {
			return fmt.Errorf("service was back after %.1f election timeouts", float64(took)/float64(siteElection))
		}
		return nil
	})
}
