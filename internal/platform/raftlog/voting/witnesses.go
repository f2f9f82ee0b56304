package voting

import "slices"

// A WitnessKind says how far a Witness is believed, and whether it has a voice.
type WitnessKind uint8

const (
	// OwnNode is any node of the operator's but an oracle. It is believed, and has no voice.
	OwnNode WitnessKind = iota
	// Oracle is believed, and has a voice.
	Oracle
	// ChainNode is believed only with a proof, and shares one voice with the other nodes of its chain.
	ChainNode
)

// A Witness is a node that may know of committed entries. It guards against what no anchor can show: that it has gone back
// with its disk.
type Witness struct {
	Kind WitnessKind
	// Voice names the oracle or the chain.
	Voice string
	// Place names the node's zone, or else its host. It is empty if that is unknown.
	Place string
	// HasAnswered says that the node has answered a question that was asked after every consenting voter had started, or
	// that the operator has waived it.
	HasAnswered bool
	// KnowsMore says that the answer names a committed entry which the candidate's log does not reach. HasProof says that
	// it proves that.
	KnowsMore, HasProof bool
}

func (w Witness) objects() bool {
	return w.HasAnswered && w.KnowsMore && (w.HasProof || w.Kind != ChainNode)
}

// agrees is false of a chain's claim without a proof, which therefore counts as silence.
func (w Witness) agrees() bool { return w.HasAnswered && !w.KnowsMore }

// VoicesNeeded returns how many voices an intact majority must hear. That is most of them, but never so many that it could
// not do without one chain and one oracle.
func VoicesNeeded(chains, oracles int) int {
	all := chains + oracles
	return min(all/2+1, all-min(chains, 1)-min(oracles, 1))
}

// mostAgree reports whether no witness objects, and enough voices agree.
func mostAgree(witnesses []Witness) bool {
	return !slices.ContainsFunc(witnesses, Witness.objects) && VoicesLacking(witnesses) == 0
}

// VoicesLacking returns how many more voices must agree.
func VoicesLacking(witnesses []Witness) int {
	half := func(chains, oracles int) int { return (chains + oracles + 1) / 2 }
	if voicesLacking(witnesses, half) == 0 && lacksOnePlace(witnesses) {
		return 0
	}
	return voicesLacking(witnesses, VoicesNeeded)
}

// lacksOnePlace reports whether the voices that do not agree are all in one place, and the others in several. That breaks a tie.
// Half of the voices include one of any majority, and two such halves always share a voice.
func lacksOnePlace(witnesses []Witness) bool {
	places := map[bool]map[string]bool{true: {}, false: {}} // by whether the voice agrees
	for _, w := range witnesses {
		if w.Kind != OwnNode {
			places[w.voiceAgrees(witnesses)][w.Place] = true
		}
	}
	return len(places[false]) == 1 && !places[false][""] && len(places[true]) > 1
}

func (w Witness) sharesVoice(other Witness) bool {
	return other.Kind == w.Kind && other.Voice == w.Voice
}

// voiceAgrees reports whether any node with the voice of w agrees.
func (w Witness) voiceAgrees(witnesses []Witness) bool {
	return slices.ContainsFunc(witnesses, func(other Witness) bool { return w.sharesVoice(other) && other.agrees() })
}

// VoicesLackingToFound is VoicesLacking for voters that are all empty. No anchor speaks for them, so they do without half of
// the voices only if that is a single one.
func VoicesLackingToFound(witnesses []Witness) int {
	return voicesLacking(witnesses, func(chains, oracles int) int { return VoicesNeeded(chains+oracles, 0) })
}

func voicesLacking(witnesses []Witness, needed func(chains, oracles int) int) int {
	var voices [ChainNode + 1]int
	agreeing := 0
	for i, w := range witnesses {
		if w.Kind == OwnNode || slices.ContainsFunc(witnesses[:i], w.sharesVoice) {
			continue
		}
		voices[w.Kind]++
		if w.voiceAgrees(witnesses) {
			agreeing++
		}
	}
	return max(0, needed(voices[ChainNode], voices[Oracle])-agreeing)
}

func allAgree(witnesses []Witness) bool {
	return !slices.ContainsFunc(witnesses, func(w Witness) bool { return !w.agrees() })
}
