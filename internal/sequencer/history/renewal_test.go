package history

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/sequencer/answer"
	"github.com/keelhaul/keelhaul/internal/sequencer/signatures"
	"github.com/keelhaul/keelhaul/promise"
)

func TestAnActiveKeySignsAnOldBatchAgainOnlyIfTheRecordHasIt(t *testing.T) {
	signer := &answer.Signer{Key: crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("new key")))}
	own := []common.Address{crypto.PubkeyToAddress(signer.Key.PublicKey)}
	recorded := promise.Promise{Sequence: 7, Deadline: 9, Legs: []promise.Leg{{ChainID: 1}}}
	madeUp := recorded
	madeUp.Penalty.SetUint64(1e18)
	for _, c := range []struct {
		name      string
		signed    promise.Promise
		active    []common.Address
		isRenewed bool
	}{
		{"a recorded batch", recorded, own, true},
		{"one that a stolen key has made up", madeUp, own, false},
		{"a batch at a sequencer whose own key is retired", recorded, []common.Address{{1}}, false},
	} {
		r := &newStreamer(signer).renewer
		r.status.Store(&protocol.SettlementStatus{Signers: c.active})
		r.members = func() []string { return []string{"down", "up"} }
		r.fetch = func(_ context.Context, from, _ string, _ []byte, read func(*bufio.Reader) error) error {
			var sent bytes.Buffer
			if from == "down" {
				return errors.New("it is down")
			}
			return errors.Join(protobuf.Write(&sent, &protocol.Recorded{Statements: wire.AppendStatement(nil, &recorded)}), read(bufio.NewReader(&sent)))
		}
		receipt := promise.Receipt{Promise: c.signed, Batch: promise.Batch{Epoch: 3, FirstSequence: 7, Count: 1, Root: c.signed.Hash()}}
		renewed := r.renew(t.Context(), new(signatures.Of(receipt.Batch, promise.Signature{1})))
		if (renewed != nil) != c.isRenewed {
			t.Errorf("%s gets the signature %v", c.name, renewed)
		} else if renewed != nil {
			if receipt.Signature = renewed.Signature; receipt.Verify(signer.Domain, own) != nil {
				t.Errorf("the new signature of %s is not valid", c.name)
			}
		}
	}
}
