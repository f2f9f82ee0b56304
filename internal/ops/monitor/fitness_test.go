package monitor

import (
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// surveyAfter returns the survey of a healthy network whose statuses have then been changed.
func surveyAfter(change func(s map[string]*nodeStatus)) *survey {
	nodes := []config.Node{
		{Name: "a", Role: config.Settlement}, {Name: "b", Role: config.Settlement}, {Name: "c", Role: config.Settlement},
		{Name: "quay", Role: config.ChainRole}, {Name: "quay.standby", Role: config.ChainRole},
		{Name: "follower", Role: config.Sequencer},
	}
	byName := map[string]*nodeStatus{}
	var statuses []*nodeStatus
	for _, node := range nodes {
		s := &nodeStatus{Name: node.Name, Ready: true, ChainBlocks: ChainBlocks{Final: 9}}
		if node.Role == config.Settlement {
			s.Copies = []api.Copy{{Chain: "quay", Final: 9, Through: 9, IsWhole: true, IsFed: true}}
		}
		byName[node.Name], statuses = s, append(statuses, s)
	}
	change(byName)
	return newSurvey(nodes, statuses)
}

func TestANodeIsRemovedOnlyIfTheRestHoldsEveryFinalBlock(t *testing.T) {
	member := Reliance{Nodes: []string{"a", "b"}, Needed: 2, Leaving: "c"}
	standby := Reliance{Nodes: []string{"quay"}, Needed: 1, Leaving: "quay.standby"}
	type statuses = map[string]*nodeStatus
	for i, c := range []struct {
		rest      Reliance
		objection string
		change    func(statuses)
	}{
		{member, "", func(s statuses) { s["c"].Copies[0].IsWhole, s["a"].Unlinked = false, []string{"c"} }},
		{member, "b has no whole copy of quay", func(s statuses) { s["b"].Copies[0].IsWhole = false }},
		{member, "b has no whole copy of quay", func(s statuses) { s["b"].Copies = []api.Copy{} }},
		{member, "b has no whole copy of quay", func(s statuses) { s["b"].Copies[0].Through = 8 }},
		{member, "b gets no new blocks from quay", func(s statuses) { s["b"].Copies[0].IsFed = false }},
		{standby, "", func(s statuses) { s["quay.standby"].Ready = false }},
		{standby, "quay is not ready", func(s statuses) { s["quay"].Ready, s["quay.standby"].Ready = false, false }},
		{standby, "quay lacks the final block 9", func(s statuses) { s["quay"].Final = 2 }},
		{standby, "quay lacks a link with follower", func(s statuses) { s["follower"].Unlinked = []string{"quay"} }},
	} {
		v := surveyAfter(c.change)
		err := v.check(c.rest, v.final)
		if (err == nil) != (c.objection == "") || (err != nil && !strings.Contains(err.Error(), c.objection)) {
			t.Errorf("case %d: got %v, want %q", i, err, c.objection)
		}
	}
}

func TestStatusNamesTheLinksThatOnlyAFailoverNeeds(t *testing.T) {
	var o Overview
	o.checkFitness(surveyAfter(func(s map[string]*nodeStatus) { s["follower"].Unlinked = []string{"quay.standby", "dead"} }))
	if want := []string{"quay.standby lacks a link with follower", "follower lacks a link with quay.standby"}; !slices.Equal(o.Problems, want) {
		t.Errorf("the problems are %q, want %q", o.Problems, want)
	}
}
