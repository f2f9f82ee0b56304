package voting

import (
	"strings"
	"testing"
)

// election reads one word for each participant. Its first letter is the standing (s, i or t), or l for a learner. Then
// come + if it consents, > if it owes more, and ? if it has lost its anchor. The first is the candidate.
func election(words string, witnesses ...Witness) Election {
	e := Election{Witnesses: witnesses}
	for word := range strings.FieldsSeq(words) {
		e.Participants = append(e.Participants, Participant{
			IsVoter: word[0] != 'l', Standing: Standing(max(strings.IndexByte("sit", word[0]), 0)),
			Consents: strings.Contains(word, "+"), OwesMore: strings.Contains(word, ">"), HasLostAnchor: strings.Contains(word, "?"),
		})
	}
	e.Candidate = e.Participants[0].Standing
	return e
}

func TestWhoMayLead(t *testing.T) {
	for words, want := range map[string][2]Outcome{ // without a doubt, and with one
		"t+ t+ s":     {WonByTrusted, WonByTrusted},
		"t+ t+ t t":   {Open, Open},
		"s+ t+ t+ l":  {Open, Open},
		"t+ t+ s+":    {WonByTrusted, WonByTrusted},
		"s+ t+ t+":    {WonUnanimously, WonUnanimously},
		"t+ s+ t":     {Open, Open},
		"t+ i+ t":     {WonByIntact, HeldByDoubt},
		"i+ i+ s+> l": {WonByIntact, HeldByDoubt},
		"s+ s+ s+":    {WonUnanimously, HeldByDoubt},
		"s+ s+ s+ l":  {Open, Open},
		"i+ s+> s+":   {WonUnanimously, HeldByDoubt},
		"i+ s+? s+?":  {WonUnanimously, HeldByDoubt},
		"i+ s+> s+>":  {HeldByDoubt, HeldByDoubt},
		"i+ s+> s+?":  {HeldByDoubt, HeldByDoubt},
	} {
		e := election(words)
		got := [2]Outcome{Decide(e)}
		e.LogInDoubt = true
		if got[1] = Decide(e); got != want {
			t.Errorf("%s gives %v, want %v", words, got, want)
		}
	}
}

func TestAnIntactMajorityNeedsMostVoicesAndNoOneOfThem(t *testing.T) {
	for _, c := range []struct{ chains, oracles, want int }{
		{0, 0, 0}, {1, 0, 0}, {1, 1, 0}, {2, 0, 1}, {2, 1, 1}, {3, 0, 2}, {3, 1, 2}, {6, 0, 4}, {6, 2, 5}, {64, 3, 34},
	} {
		if got := VoicesNeeded(c.chains, c.oracles); got != c.want {
			t.Errorf("%d chains and %d oracles need %d voices, want %d", c.chains, c.oracles, got, c.want)
		}
	}
}

func TestWhichWitnessesHoldUpAnElection(t *testing.T) {
	agrees := func(chain string) Witness { return Witness{Kind: ChainNode, Voice: chain, HasAnswered: true} }
	silent := func(chain string) Witness { return Witness{Kind: ChainNode, Voice: chain} }
	knowsMore := func(kind WitnessKind, hasProof bool) Witness {
		return Witness{Kind: kind, Voice: "c", HasAnswered: true, KnowsMore: true, HasProof: hasProof}
	}
	for name, c := range map[string]struct {
		witnesses       []Witness
		intact, suspect bool // whether such a majority wins
	}{
		"all agree":                  {[]Witness{agrees("a"), agrees("b"), agrees("c")}, true, true},
		"one is silent":              {[]Witness{agrees("a"), agrees("b"), silent("c")}, true, false},
		"standbys speak for chains":  {[]Witness{silent("a"), agrees("a"), silent("b"), agrees("b"), silent("c")}, true, false},
		"a standby is no more voice": {[]Witness{agrees("a"), agrees("a"), silent("b"), silent("c")}, false, false},
		"a sequencer has no voice":   {[]Witness{{HasAnswered: true}, agrees("a"), silent("b"), silent("c")}, false, false},
		"a chain has no proof":       {[]Witness{agrees("a"), agrees("b"), knowsMore(ChainNode, false)}, true, false},
		"a chain has a proof":        {[]Witness{agrees("a"), agrees("b"), knowsMore(ChainNode, true)}, false, false},
		"an oracle objects":          {[]Witness{agrees("a"), agrees("b"), knowsMore(Oracle, false)}, false, false},
		"a sequencer objects":        {[]Witness{agrees("a"), agrees("b"), knowsMore(OwnNode, false)}, false, false},
	} {
		intact := Decide(election("i+ i+ s", c.witnesses...)) == WonByIntact
		suspect := Decide(election("s+ s+ s+", c.witnesses...)) == WonUnanimously
		if intact != c.intact || suspect != c.suspect {
			t.Errorf("if %s, an intact majority wins: %t, and all suspect voters: %t", name, intact, suspect)
		}
	}
}
