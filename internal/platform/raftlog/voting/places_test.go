package voting

import (
	"fmt"
	"testing"
)

// voicesAt returns a chain for each letter, which names its place. The bits of agreeing say which of them agree.
func voicesAt(places string, agreeing uint) (witnesses []Witness) {
	for i, place := range places {
		witnesses = append(witnesses, Witness{Kind: ChainNode, Voice: fmt.Sprint(i), Place: string(place), HasAnswered: agreeing>>i&1 != 0})
	}
	return witnesses
}

// Guarantees: G22, G35.
func TestHalfOfTheVoicesAreEnoughOnlyWithoutOnePlace(t *testing.T) {
	for places, half := range map[string]uint{"abca": 0b0110, "aaabcd": 0b111000, "aabb": 0, "aaaa": 0, "abcd": 0, "abcabc": 0, "aaabc": 0} {
		for agreeing := range uint(1) << len(places) {
			count := 0
			for _, w := range voicesAt(places, agreeing) {
				if w.HasAnswered {
					count++
				}
			}
			if isEnough := VoicesLacking(voicesAt(places, agreeing)) == 0; isEnough != (2*count > len(places) || (half != 0 && agreeing == half)) {
				t.Errorf("of the voices at %s, %06b are enough: %t", places, agreeing, isEnough)
			}
		}
	}
}
