package verdictstore

import (
	"context"
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

func TestAMemberThatOnlyLagsHoldsUpNoTrueBlock(t *testing.T) {
	block := fingerprint{Block: common.Hash{7}}
	current, lagging := &opinion{Height: 7, Ready: true, Blocks: []fingerprint{block}}, &opinion{Height: 6, Ready: true}
	confirm := func(reached map[string]*opinion) error {
		j := &jury{
			members: func() []string { return []string{"a", "b", "c"} },
			ask: func(_ context.Context, member string, _ question) (*opinion, error) {
				if reached[member] == nil {
					return nil, errors.New("out of reach")
				}
				return reached[member], nil
			},
		}
		return j.confirm(t.Context(), 7, block)
	}
	if err := confirm(map[string]*opinion{"a": current, "b": lagging, "c": current}); err != nil {
		t.Fatal("with all members in reach:", err)
	}
	knownbug.Expect(t, 2073, func() error { return confirm(map[string]*opinion{"a": current, "b": lagging}) })
}
