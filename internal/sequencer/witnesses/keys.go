package witnesses

import (
	"bufio"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"
)

// keysFile is in a sequencer's data directory, and holds the RLP of the other sequencers' keys.
const keysFile = "voucher-keys"

// A peerKey is the secret of another sequencer's VoucherKey. The order of its fields is a disk format.
type peerKey struct {
	Name   string
	Secret common.Hash
}

// VoucherKeys are the keys with which a sequencer checks vouchers. The zero value has none, and stores none.
type VoucherKeys struct {
	Own VoucherKey

	mu    sync.Mutex // guards peers
	peers []peerKey  // the last that each has told, oldest first. It is replaced, and never changed.
	store func()
}

// OpenVoucherKeys returns the keys that a data directory has, and stores there those that are learned. A key that is lost
// only leaves a chain's answer without its proof until the peer tells it again, so a failure is logged and stops nothing.
func OpenVoucherKeys(own VoucherKey, dataDir string, logger *slog.Logger) *VoucherKeys {
	k, path := &VoucherKeys{Own: own}, filepath.Join(dataDir, keysFile)
	err := disk.ReadFile(path, func(in *bufio.Reader) error {
		whole, err := io.ReadAll(in)
		return errors.Join(err, rlp.DecodeBytes(whole, &k.peers))
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("cannot read the other sequencers' voucher keys, and asks for them again", "error", err)
		k.peers = nil
	}
	var storing sync.Mutex
	k.store = func() {
		storing.Lock()
		defer storing.Unlock()
		if err := disk.WriteFile(path, func(out io.Writer) error { return rlp.Encode(out, k.ofPeers()) }); err != nil {
			logger.Warn("cannot store the other sequencers' voucher keys", "error", err)
		}
	}
	return k
}

func (k *VoucherKeys) ofPeers() []peerKey {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.peers
}

// Learn keeps a peer's key in place of its earlier one, which may have been stolen, and reports whether it is new.
func (k *VoucherKeys) Learn(peer string, secret common.Hash) (isNew bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	key := peerKey{peer, secret}
	if secret == (common.Hash{}) || slices.Contains(k.peers, key) {
		return false
	}
	others := slices.DeleteFunc(slices.Clone(k.peers), func(old peerKey) bool { return old.Name == peer })
	k.peers = append(others[max(0, len(others)+1-voting.MaxNames):], key)
	if k.store != nil {
		go k.store()
	}
	return true
}

// HaveMade reports whether a sequencer has made a voucher, other than those that are revoked.
func (k *VoucherKeys) HaveMade(v *protocol.Voucher, revoked []string) bool {
	return k.Own.hasMade(v) || slices.ContainsFunc(k.ofPeers(), func(key peerKey) bool {
		return !slices.Contains(revoked, key.Name) && new(NewVoucherKey(key.Secret)).hasMade(v)
	})
}
