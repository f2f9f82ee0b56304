package pagestore

import (
	"bufio"
	"context"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/page"
	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// A page's file has the attestation of the one member that has sent it, and one key can be stolen. So a chain's node also keeps
// other members' attestations of its last page. Nothing fails without them, but a recovery then needs the operator's word.

const (
	// signers is how many members must have signed a cashbook that no record confirms.
	signers = 2
	// signaturesFile is in the data directory. It has the attestations of the last page that is held, and the newest maxSignatures.
	signaturesFile = "cashbook-signatures"
	maxSignatures  = 4 * signers
	// signaturesLast is how soon a page is signed anew, since members are replaced, and their certificates renewed.
	signaturesLast = 10 * time.Minute
)

// ReadSignatures returns the attestations that a data directory has beside its pages. It does not check them.
func ReadSignatures(fsys disk.FS, dataDir string) (signatures []protocol.Attestation, err error) {
	err = disk.ReadFileOn(fsys, filepath.Join(dataDir, signaturesFile), func(in *bufio.Reader) error {
		if rlp.NewStream(in, 2*maxSignatures*maxAttestationBytes).Decode(&signatures) != nil {
			signatures = nil
		}
		return nil
	})
	if errors.Is(err, fs.ErrNotExist) || disk.IsDamage(err) {
		return nil, nil
	}
	return signatures, err
}

// WriteSignatures durably replaces them.
func WriteSignatures(fsys disk.FS, dataDir string, signatures []protocol.Attestation) error {
	return disk.WriteFileOn(fsys, filepath.Join(dataDir, signaturesFile), func(w io.Writer) error { return rlp.Encode(w, signatures) })
}

// A signatureKeeper gathers and stores the attestations. Only the goroutine of Store.Run calls begin and renew.
type signatureKeeper struct {
	*Store
	running sync.WaitGroup

	// The last attempt was for asked, began at askedAt, and closes ended.
	asked   page.ID
	askedAt time.Time
	ended   chan struct{}

	writing  sync.Mutex // guards the file, and the fields below
	signed   page.ID
	signedAt time.Time
}

// begin starts to gather the attestations of a page. It returns a function that waits for them, until leastPatience after the start.
func (k *signatureKeeper) begin(ctx context.Context, id page.ID) (await func()) {
	if !k.GathersSignatures || len(k.Members()) < signers {
		return func() {}
	}
	if id != k.asked || !k.isAsking() {
		ended := make(chan struct{})
		k.asked, k.askedAt, k.ended = id, time.Now(), ended
		k.running.Go(func() {
			defer close(ended)
			k.gather(ctx, id)
		})
	}
	return func() {
		select {
		case <-k.ended:
		case <-time.After(time.Until(k.askedAt.Add(leastPatience))):
		}
	}
}

func (k *signatureKeeper) isAsking() bool {
	select {
	case <-k.ended:
		return false
	default:
		return k.ended != nil
	}
}

// renew asks for the attestations of the last page, if those are missing or old.
func (k *signatureKeeper) renew(ctx context.Context) {
	if last := k.Last(); last != (page.ID{}) && !k.isAsking() {
		k.begin(ctx, last)
	}
}

func (k *signatureKeeper) has(id page.ID) bool {
	k.writing.Lock()
	defer k.writing.Unlock()
	return k.signed == id && time.Since(k.signedAt) < signaturesLast
}

// gather asks all members at once, and stores the first attestations that are enough.
func (k *signatureKeeper) gather(ctx context.Context, id page.ID) {
	if k.has(id) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, mostPatience)
	defer cancel()
	members := k.Members()
	answers := make(chan protocol.Attestation, len(members))
	for _, member := range members {
		k.running.Go(func() { answers <- k.attestationOf(ctx, member, id.Height) })
	}
	var signatures []protocol.Attestation
	for i := 0; i < len(members) && len(signatures) < signers; i++ {
		if a := <-answers; a.Page == id {
			signatures = append(signatures, a)
		}
	}
	if cancel(); len(signatures) < signers {
		return
	}
	if err := k.save(signatures); err != nil {
		k.Logger.Debug("could not store the signatures of the cashbook", "error", err)
	}
}

// attestationOf returns the attestation with which a member begins to send the page of a height, or zero.
func (k *signatureKeeper) attestationOf(ctx context.Context, member string, height uint64) (a protocol.Attestation) {
	argument := protobuf.Encode(&protocol.WantPages{After: height - 1, Through: height})
	read := func(in *bufio.Reader) error { return rlp.NewStream(in, maxAttestationBytes).Decode(&a) }
	if k.Fetch(ctx, member, protocol.CashbookPages, argument, read) != nil {
		return protocol.Attestation{}
	}
	return a
}

// save adds the attestations of one page to the file.
func (k *signatureKeeper) save(signatures []protocol.Attestation) error {
	k.writing.Lock()
	defer k.writing.Unlock()
	id, last := signatures[0].Page, k.Last()
	earlier, err := ReadSignatures(k.FS, k.DataDir)
	for _, a := range slices.DeleteFunc(earlier, func(a protocol.Attestation) bool { return a.Page == id }) {
		if len(signatures) < maxSignatures || a.Page == last {
			signatures = append(signatures, a)
		}
	}
	if err = errors.Join(err, WriteSignatures(k.FS, k.DataDir, signatures)); err == nil {
		k.signed, k.signedAt = id, time.Now()
	}
	return err
}
