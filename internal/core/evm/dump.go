package evm

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// A Dump is the state that a running chain brings, in memory. It becomes that of the chain's block 0.
type Dump struct {
	accounts map[common.Address]*dumpedAccount
	// LastTime is the timestamp of the last block, if the contract of EIP-4788 has noted that, and otherwise 0.
	LastTime uint64
	// Readers has, for ReadsTime and ReadsNumber, the chain's own contracts that may run that instruction.
	Readers map[Opcode][]common.Address
	// Dropped is the ether that Adapt has found at the addresses which the network uses itself.
	Dropped uint256.Int
}

type dumpedAccount struct {
	types.StateAccount
	code    []byte
	slots   []trieEntry                 // in order
	storage map[common.Hash]common.Hash // the same, by their keys
}

// dumpLine is a line that `geth dump` prints. The first has only a root.
type dumpLine struct {
	Root    common.Hash
	Address *common.Address
	Nonce   uint64
	Balance uint256.Int
	Code    hexutil.Bytes
	Storage map[common.Hash]string
}

// maxBroughtBits bounds the sum of the balances, so that none overflows in a table of accounts.
const maxBroughtBits = 120

// maxBroughtNonce leaves a sender more transactions than it can ever send, before its nonce is one that Ethereum rejects.
const maxBroughtNonce = 1<<63 - 1

// ReadDump reads what `geth dump` has printed, and fails unless that is the whole state with a root. It calls progress with the
// number of accounts so far.
func ReadDump(in io.Reader, root common.Hash, progress func(accounts int)) (*Dump, error) {
	lines, d := json.NewDecoder(in), &Dump{accounts: map[common.Address]*dumpedAccount{}, Readers: map[Opcode][]common.Address{}}
	var first dumpLine
	if err := lines.Decode(&first); err != nil || first.Root == (common.Hash{}) || first.Address != nil {
		return nil, errors.New("it does not begin as the output of geth dump does")
	}
	if first.Root != root {
		return nil, fmt.Errorf("it is of the state %s, and not of %s", first.Root, root)
	}
	const advice = "geth must have run with --cache.preimages since its genesis"
	for {
		var line dumpLine
		if err := lines.Decode(&line); err == io.EOF {
			break
		} else if err != nil {
			return nil, fmt.Errorf("it is cut off or damaged after %d accounts: %w", len(d.accounts), err)
		}
		if line.Address == nil {
			return nil, errors.New("an account has no address; " + advice)
		}
		d.add(&line)
		d.noteReaders(*line.Address, line.Code)
		progress(len(d.accounts))
	}
	if found := d.Root(); found != root {
		return nil, fmt.Errorf("its %d accounts have the root %s, so it is cut off, altered, or lacks addresses or slots; %s", len(d.accounts), found, advice)
	}
	return d, nil
}

func (d *Dump) add(line *dumpLine) {
	storage := make(map[common.Hash]common.Hash, len(line.Storage))
	for key, value := range line.Storage {
		storage[key] = common.HexToHash(value)
		if *line.Address == params.BeaconRootsAddress {
			d.LastTime = max(d.LastTime, timeInBeaconRoots(key, storage[key]))
		}
	}
	d.accounts[*line.Address] = newDumpedAccount(line.Nonce, &line.Balance, line.Code, storage)
}

// timeInBeaconRoots returns the timestamp in a slot of the contract of EIP-4788, or 0 if that holds a root.
func timeInBeaconRoots(key, value common.Hash) uint64 {
	const ringLength = 8191
	if slot, time := key.Big(), value.Big(); slot.IsUint64() && time.IsUint64() && time.Uint64()%ringLength == slot.Uint64() {
		return time.Uint64()
	}
	return 0
}

func newDumpedAccount(nonce uint64, balance *uint256.Int, code []byte, storage map[common.Hash]common.Hash) *dumpedAccount {
	a := &dumpedAccount{code: code, slots: slotEntries(storage)}
	if len(storage) > 0 {
		a.storage = storage
	}
	a.StateAccount = types.StateAccount{Nonce: nonce, Balance: balance.Clone(), Root: trieRoot(a.slots), CodeHash: crypto.Keccak256(code)}
	return a
}

// Root returns the root of the state.
func (d *Dump) Root() common.Hash {
	entries := make([]trieEntry, 0, len(d.accounts))
	for address, a := range d.accounts {
		entries = append(entries, newTrieEntry(crypto.Keccak256(address[:]), encode(&a.StateAccount)))
	}
	return trieRoot(entries)
}

// ErrDelegated is wrapped by the error for an account that has delegated its code by EIP-7702. It could never send a leg.
var ErrDelegated = errors.New("it has delegated its code by EIP-7702, which no chain of Keelhaul supports")

// Adapt adds what every EVM chain needs, and fails if the state cannot be such a chain's. The contracts that Ethereum calls in each
// block are replaced, and keep their ether, as does a usual contract's address that has only been paid. Anybody can pay
// the network's own addresses too, and a chain that has left a network has them. They begin anew. Any other account stays as it is.
func (d *Dump) Adapt(clearsDelegations bool) error {
	for _, address := range genesis.Reserved {
		if a := d.accounts[address]; a != nil {
			d.Dropped.Add(&d.Dropped, a.Balance)
			delete(d.accounts, address)
		}
	}
	var sum uint256.Int
	for address, a := range d.accounts {
		if _, overflows := sum.AddOverflow(&sum, a.Balance); overflows || sum.BitLen() > maxBroughtBits {
			return fmt.Errorf("its balances add up to 2^%d wei or more", maxBroughtBits)
		}
		if _, isDelegated := types.ParseDelegation(a.code); isDelegated && !clearsDelegations {
			return fmt.Errorf("%s: %w", address, ErrDelegated)
		} else if isDelegated {
			a.code, a.CodeHash = nil, types.EmptyCodeHash[:]
		}
		if flaw := a.flaw(address); flaw != "" {
			return fmt.Errorf("its account %s has %s", address, flaw)
		}
	}
	for address, own := range systemAccounts(&genesis.Chain{GuardsVault: true}) {
		balance, brought := uint256.MustFromBig(own.Balance), d.accounts[address]
		isInUse := brought != nil && (len(brought.code) > 0 || brought.Nonce > 0)
		if isInUse && !slices.Contains(calledByEthereum, address) {
			continue
		} else if brought != nil {
			balance = brought.Balance
		}
		d.accounts[address] = newDumpedAccount(own.Nonce, balance, own.Code, own.Storage)
	}
	return nil
}

// flaw says what an account has by which a later block could fail, or returns "". Today only a genesis can give it that.
func (a *dumpedAccount) flaw(address common.Address) string {
	switch hasCode := len(a.code) > 0; {
	case !hasCode && a.Nonce > maxBroughtNonce:
		return "a nonce of 2^63 or more, which might run out"
	case !hasCode && a.Nonce == 0 && len(a.slots) > 0:
		return "storage but neither code nor a nonce, so a transaction could delete it, which Ethereum no longer allows"
	case hasCode && address == common.Address{}:
		return "code, whose logs an Ethereum client would take for deposits of validators"
	case len(a.code) > MaxEntryBytes:
		return fmt.Sprintf("over %d bytes of code", MaxEntryBytes)
	}
	return ""
}

// Accounts calls visit for each account but the filler's, in order.
func (d *Dump) Accounts(visit func(address common.Address, nonce uint64, balance *uint256.Int, hasCode bool)) {
	for _, address := range slices.SortedFunc(maps.Keys(d.accounts), common.Address.Cmp) {
		if a := d.accounts[address]; address != genesis.Filler {
			visit(address, a.Nonce, a.Balance, len(a.code) > 0)
		}
	}
}

// WriteGenesis writes GenesisFile with all accounts, for a chain that has brought this state. It holds one account's text at a time.
func (d *Dump) WriteGenesis(to io.Writer, g *genesis.Genesis, chain int) error {
	fields := genesisFields(g, chain)
	delete(fields, "alloc")
	delete(fields, "stateRoot")
	others, _ := json.Marshal(fields) // No value can fail to encode.
	out, separator := bufio.NewWriter(to), ""
	fmt.Fprintf(out, `%s,"alloc":{`, others[:len(others)-1])
	for _, address := range slices.SortedFunc(maps.Keys(d.accounts), common.Address.Cmp) {
		a := d.accounts[address]
		account, _ := json.Marshal(types.Account{Nonce: a.Nonce, Balance: a.Balance.ToBig(), Code: a.code, Storage: a.storage})
		fmt.Fprintf(out, "%s\n\"%x\":%s", separator, address, account)
		separator = ","
	}
	fmt.Fprintln(out, "}}")
	return out.Flush() // It reports any earlier failure.
}

// WriteCopy writes the state as a copy after a first block with its root.
func (d *Dump) WriteCopy(to io.Writer, first *types.Header, ancestors ...*types.Header) error {
	byKey := make(map[common.Hash]*dumpedAccount, len(d.accounts))
	for address, a := range d.accounts {
		byKey[crypto.Keccak256Hash(address[:])] = a
	}
	w := NewStateWriter(to, &StateBlocks{Ancestors: ancestors, Block: types.NewBlockWithHeader(first).WithBody(types.Body{Withdrawals: types.Withdrawals{}})})
	for _, key := range slices.SortedFunc(maps.Keys(byKey), func(a, b common.Hash) int { return bytes.Compare(a[:], b[:]) }) {
		a := byKey[key]
		if err := w.Account(key, &a.StateAccount, func(common.Hash) []byte { return a.code }); err != nil {
			return err
		}
		for _, slot := range a.slots {
			if err := w.Slot(common.Hash(hexPrefix(slot.nibbles, 0)[1:]), slot.value); err != nil {
				return err
			}
		}
	}
	return w.Close()
}
