package sequenced

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ecdsa"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// rekeyedSequencers have kept the first batch's signature by an old key, and have a new one.
type rekeyedSequencers struct{ old, active *ecdsa.PrivateKey }

func (s rekeyedSequencers) Fetch(_ context.Context, _, _ string, argument []byte, read func(*bufio.Reader) error) error {
	var want protocol.WantReceipts
	if err := protobuf.Decode(argument, &want); err != nil {
		return err
	}
	b, key := batchAt(1).Batch, s.old
	if want.Searches[0].Renews {
		key = s.active
	}
	signature, err := promise.Domain{}.Sign(b, key)
	var out bytes.Buffer
	return errors.Join(err, protobuf.Write(&out, &protocol.FoundReceipt{
		IsPruned: true, Signers: []common.Address{crypto.PubkeyToAddress(s.active.PublicKey)},
		Kept: &protocol.KeptSignature{First: 1, Count: b.Count, RootStart: [8]byte(b.Root[:]), Signature: signature},
	}), read(bufio.NewReader(&out)))
}

func TestAnOldReceiptComesUnderAnActiveKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := rekeyedSequencers{crypto.ToECDSAUnsafe(crypto.Keccak256([]byte{1})), crypto.ToECDSAUnsafe(crypto.Keccak256([]byte{2}))}
		feed, batch := New(s), batchAt(1)
		feed.Receive(time.Now(), "a", &protocol.Heartbeat{Leading: true, NextSequence: 99})
		receipts, _ := receiptsOf(&batch)
		got := feed.Receipt(t.Context(), promise.Domain{}, &receipts[1].Promise, true, func(promise.Sequence, uint32) []byte { return batch.Statements })
		if err := got.Verify(promise.Domain{}, []common.Address{crypto.PubkeyToAddress(s.active.PublicKey)}); err != nil {
			t.Error(err)
		}
		time.Sleep(time.Second) // The last round ends.
	})
}
