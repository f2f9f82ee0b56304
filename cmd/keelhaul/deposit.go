package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/textfile"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/transit"
	"github.com/keelhaul/keelhaul/internal/settlement"
)

type depositCmd struct {
	operatorTxFlags
	gatewayFlags
	Ether  etherAmount `arg:"" help:"The amount of ether, such as 2.5."`
	Bond   bool        `xor:"for" help:"Add to the bond instead of the escrow."`
	Surety string      `xor:"for" placeholder:"CHAIN" help:"Add to that chain's surety, which from then on repays and limits the chain's penalties."`
	From   string      `placeholder:"CHAIN" help:"The chain whose balance pays (default: the first that has enough; on a test network, none)."`
	Key    *string     `placeholder:"HEX" help:"The private key of the account that pays (default: the operator's)."`

	MaxGasPrice gweiAmount `placeholder:"GWEI" help:"The highest gas price to pay (default: as in send)."`
}

func (c *depositCmd) Run(ctx context.Context) error {
	s, err := c.connect()
	if err != nil {
		return c.unlessRepeated(err)
	}
	ctx = trustingGateways(ctx, s.Network)
	tx := &record.OperatorTx{Kind: record.DepositEscrow, Amount: c.Ether.wei, Tag: c.Tag}
	if c.Bond {
		tx.Kind = record.DepositBond
	} else if c.Surety != "" {
		tx.Kind, tx.Chain = record.DepositSurety, &record.ChainTerms{Name: c.Surety}
	}
	deposits, err := s.fundedDeposits(ctx)
	if err != nil {
		return c.unlessRepeated(err)
	}
	isRepeat := c.Nonce != nil && deposits[*c.Nonce] != nil
	if c.Nonce != nil && (!isRepeat || deposits[*c.Nonce].Paid) {
		if isMade, err := c.wasMadeInPredecessor(s.Network, tx); err != nil {
			return promisedError{err}
		} else if isMade {
			fmt.Printf("Deposit %d was made before the recovery, and has been kept.\n", *c.Nonce)
			return s.showAfterTx(ctx)
		}
	}
	isFunded := isRepeat || c.From != "" || c.Key != nil || !s.Genesis.Testing
	if !isFunded {
		return c.send(ctx, tx)
	}
	if isRepeat {
		if err := c.checkRepeat(deposits[*c.Nonce]); err != nil {
			return err
		}
		c.AnyTag = c.AnyTag || (c.Tag == 0 && !deposits[*c.Nonce].Paid) // Whoever has announced it, this run is the one that pays.
	} else if tx.Funding, err = c.signTransfer(ctx, s, tx.Purpose()); err != nil {
		return c.unlessRepeated(err)
	}
	for nonce, d := range deposits {
		if bytes.Equal(d.Tx, tx.Funding) {
			return fmt.Errorf("this deposit is announced already, and not paid yet; repeat the command with --nonce %d --any-tag", nonce)
		}
	}
	if err := c.record(ctx, s, tx); err != nil {
		return err
	}
	if err := s.payDeposit(ctx, c.gatewaysOf(s.Network), tx.Nonce); err != nil {
		return err
	}
	return s.showAfterTx(ctx)
}

// checkRepeat fails if the flags name another payer, or another chain, than the deposit that has their nonce.
func (c *depositCmd) checkRepeat(d *fundedDeposit) error {
	transfer, err := ethtx.Decode(d.Tx)
	if err != nil {
		return err
	}
	if fits, err := c.fitsPayer(transfer.From, d.chain); err != nil {
		return c.unlessRepeated(err)
	} else if fits {
		return nil
	}
	return fmt.Errorf("this deposit was not made: nonce %d belongs to one that %s pays on %s; run the command without --nonce",
		d.OperatorNonce, transfer.From, d.chain)
}

// fitsPayer reports whether --key and --from, as far as they are given, name that account and that chain.
func (c *depositCmd) fitsPayer(payer common.Address, chain string) (bool, error) {
	if c.Key != nil {
		if key, err := parsePrivateKey(*c.Key); err != nil || crypto.PubkeyToAddress(key.PublicKey) != payer {
			return false, err
		}
	}
	return c.From == "" || strings.EqualFold(c.From, chain), nil
}

// wasMadeInPredecessor reports whether a deposit has taken effect, although its operator transaction was lost. A transfer does
// not name that transaction's nonce, so only the operator's notes tell equal deposits apart.
func (c *depositCmd) wasMadeInPredecessor(network *config.Network, tx *record.OperatorTx) (bool, error) {
	if network.Genesis.Succession == nil {
		return false, nil
	}
	notes, err := network.ReadNotes(disk.OS)
	if err = errors.Join(err, network.LoadInheritance()); err != nil {
		return false, err
	}
	inheritance, err := record.DecodeInheritance(network.Genesis.Succession.Inheritance())
	if err != nil {
		return false, err
	}
	kept, err := c.ofThisPayer(network.Genesis, inheritance.Unannounced)
	if err != nil {
		return false, err
	}
	return findUnannounced(kept, notes, tx, *c.Nonce)
}

// ofThisPayer returns the kept deposits that fit --key and --from.
func (c *depositCmd) ofThisPayer(g *genesis.Genesis, kept []transit.Unannounced) (fitting []transit.Unannounced, err error) {
	for _, d := range kept {
		if fits, err := c.fitsPayer(d.From, g.Chains[d.Chain].Name); err != nil {
			return nil, err
		} else if fits {
			fitting = append(fitting, d)
		}
	}
	return fitting, nil
}

func findUnannounced(kept []transit.Unannounced, notes *config.Notes, tx *record.OperatorTx, nonce uint64) (isFound bool, doubt error) {
	for _, d := range kept {
		tags := notes.DepositTags[d.TxHash]
		isAnothers := tx.Tag != 0 && len(tags) > 0 && tags[0] != 0 && tags[0] != tx.Tag
		switch noted, isNoted := notes.Deposits[d.TxHash]; {
		case d.Amount != tx.Amount || d.Purpose != tx.Purpose() || isAnothers:
		case !isNoted:
			doubt = fmt.Errorf("the recovery has kept an equal deposit of %s, in the transaction %s, so nothing was "+
				"paid now; to make a further deposit, leave out --nonce", d.From, d.TxHash)
		case noted == nonce:
			return true, nil
		}
	}
	return false, doubt
}

// signTransfer returns the transaction that pays the deposit.
func (c *depositCmd) signTransfer(ctx context.Context, s *settlementClient, purpose transit.Purpose) ([]byte, error) {
	gateways, err := client.Dial(ctx, c.gatewaysOf(s.Network)...)
	if err != nil {
		return nil, err
	}
	key, err := c.payersKey(ctx, s)
	chains := slices.DeleteFunc(slices.Clone(gateways.Network().Chains), func(chain client.Chain) bool { return chain.Name == c.Surety })
	if err == nil && c.From != "" {
		chains = make([]client.Chain, 1)
		chains[0], err = gateways.Chain(ctx, spellingIn(gateways.Network(), c.From))
	}
	if err != nil {
		return nil, err
	}
	var problems []error
	for _, chain := range chains {
		transfer, err := c.transferToVault(ctx, gateways, chain, key, []byte(purpose))
		if err == nil {
			payer := crypto.PubkeyToAddress(key.PublicKey)
			if err := s.awaitEarlierNonces(ctx, c.gatewaysOf(s.Network), chain.Name, payer, transfer.Nonce()); err != nil {
				return nil, err
			}
			fmt.Printf("%s pays the deposit on %s.\n", payer, chain.Name)
			return transfer.MarshalBinary()
		}
		problems = append(problems, err)
	}
	return nil, fmt.Errorf("a deposit comes out of a balance on a chain, which --key and --from can name, but:\n%w",
		errors.Join(problems...))
}

// awaitEarlierNonces waits, on a chain that has brought its own ether, until the payer's transactions before a nonce are final.
// Only then can the record tell whether they leave enough for the deposit, which it would otherwise cut down after the payment.
func (s *settlementClient) awaitEarlierNonces(ctx context.Context, gateways []string, chain string, payer common.Address, nonce uint64) (err error) {
	if bounded, err := s.chainRedeemingByAddress(ctx, chain); err != nil || bounded == nil || nonce == 0 {
		return err
	}
	ctx, cancel := s.withDepositTimeout(ctx)
	defer cancel()
	for ; ctx.Err() == nil; rpcclient.Sleep(ctx, depositPollInterval) {
		var next uint64
		if next, err = finalNonce(ctx, gateways[rand.N(len(gateways))], chain, payer); err == nil && next >= nonce {
			return nil
		}
	}
	return errors.Join(err, fmt.Errorf("nothing was paid, since the earlier transactions of %s on %s are not final yet; try again", payer, chain))
}

func (c *depositCmd) payersKey(ctx context.Context, s *settlementClient) (*ecdsa.PrivateKey, error) {
	if c.Key != nil {
		return parsePrivateKey(*c.Key)
	}
	key, err := s.operatorKey(ctx)
	if err != nil {
		return nil, err
	} else if key.File == nil {
		return nil, errors.New("the operator's key is in no file, and signs no transaction of a chain; name the payer with --key")
	}
	return key.File, nil
}

// transferToVault signs a payment to the deposit vault, unless the key's balance is too low.
func (c *depositCmd) transferToVault(
	ctx context.Context, gateways *client.Client, chain client.Chain, key *ecdsa.PrivateKey, data []byte,
) (*types.Transaction, error) {
	payer := crypto.PubkeyToAddress(key.PublicKey)
	nonce, errOfNonce := gateways.Nonce(ctx, chain.Name, payer)
	balance, errOfBalance := gateways.ChainBalance(ctx, chain.Name, payer)
	slots, errOfSlots := gateways.Slots(ctx)
	if err := errors.Join(errOfNonce, errOfBalance, errOfSlots); err != nil {
		return nil, fmt.Errorf("%s: %w", chain.Name, err)
	}
	price, err := c.gasPrice(chain, slots)
	if err != nil {
		return nil, err
	}
	tx := types.NewTx(&types.LegacyTx{
		Nonce: nonce, GasPrice: price, Gas: ethtx.IntrinsicGas(data, false), To: &payments.DepositVault, Value: c.Ether.wei.ToBig(), Data: data,
	})
	if balance.Cmp(tx.Cost()) < 0 {
		return nil, fmt.Errorf("%s has %s ether on %s, and needs %s", payer, inEther(balance), chain.Name, inEther(tx.Cost()))
	}
	return types.SignTx(tx, types.NewEIP155Signer(new(big.Int).SetUint64(chain.ChainID)), key)
}

// gasPrice returns the suggested price, up to the highest one. An announced transfer cannot be repriced, so it fails if that is too low.
func (c *depositCmd) gasPrice(chain client.Chain, slots []client.Slot) (*big.Int, error) {
	var slot client.Slot
	if i := slices.IndexFunc(slots, func(s client.Slot) bool { return s.ChainID == chain.ChainID }); i >= 0 {
		slot = slots[i]
	}
	lowest, highest := max(chain.BaseFee, slot.MinGasPrice), cmp.Or(c.MaxGasPrice.wei, chain.DefaultMaxGasPrice())
	if lowest > highest {
		return nil, fmt.Errorf("the gateway asks %d wei a gas on %s; to pay that much, raise --max-gas-price", lowest, chain.Name)
	}
	return new(big.Int).SetUint64(min(max(lowest, slot.SuggestedGasPrice), highest)), nil
}

// A fundedDeposit is one of the deposits that keelhaul_getTransit lists.
type fundedDeposit struct {
	OperatorNonce hexutil.Uint64
	Tx            hexutil.Bytes
	Paid          bool
	// Amount is what has taken effect, if it is Paid. Members before release 7 leave it out.
	Amount *hexutil.Big
	chain  string
}

// checkIsWhole fails if the record has cut a paid deposit down.
func (d *fundedDeposit) checkIsWhole() error {
	transfer, err := ethtx.Decode(d.Tx)
	if err != nil || d.Amount == nil || transfer.Value.CmpBig(d.Amount.ToInt()) <= 0 {
		return err
	}
	return promisedError{fmt.Errorf("only %s of the deposit's %s ether have taken effect, since %s could bring no more from %s to the ledger; "+
		"the rest has been paid too, and is in that chain's vault", inEther(d.Amount.ToInt()), inEther(transfer.Value.ToBig()), transfer.From, d.chain)}
}

// fundedDeposits returns the deposits that are paid or can still be, by operator nonce.
func (s *settlementClient) fundedDeposits(ctx context.Context) (all map[uint64]*fundedDeposit, err error) {
	var chains []struct {
		Name     string
		Deposits []*fundedDeposit
	}
	if err := s.call(ctx, &chains, "keelhaul_getTransit"); err != nil {
		return nil, err
	}
	all = map[uint64]*fundedDeposit{}
	for _, chain := range chains {
		for _, d := range chain.Deposits {
			all[uint64(d.OperatorNonce)], d.chain = d, chain.Name
		}
	}
	return all, nil
}

const (
	depositPollInterval = 500 * time.Millisecond
	gatewayCallTimeout  = 10 * time.Second
)

// withDepositTimeout returns a context that lasts as long as a promised transaction can take to become final.
func (s *settlementClient) withDepositTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	g := s.Genesis
	grace := time.Duration(int64(g.GraceBlocks)*g.SettlementBlockMs) * time.Millisecond
	return context.WithTimeout(ctx, grace+settlement.SubmitTimeout(g))
}

// payDeposit sends the transfer of an announced deposit, and waits until that is final.
func (s *settlementClient) payDeposit(ctx context.Context, gateways []string, nonce uint64) (err error) {
	ctx, cancel := s.withDepositTimeout(ctx)
	defer cancel()
	isNonceUsed := false // by a block that was final before the record was last read
	for ; ctx.Err() == nil; rpcclient.Sleep(ctx, depositPollInterval) {
		deposits, failure := s.fundedDeposits(ctx)
		switch d := deposits[nonce]; {
		case failure != nil:
		case d == nil:
			return errors.New("the deposit is void, and has moved nothing: its chain has left, or another deposit took its place")
		case d.Paid:
			return d.checkIsWhole()
		case isNonceUsed:
			return errors.New("the deposit is void, and has moved nothing: another transaction of its payer has used its nonce; " +
				"run this command again without --nonce")
		default:
			isNonceUsed, failure = sendTransfer(ctx, gateways[rand.N(len(gateways))], d)
		}
		if ctx.Err() == nil {
			err = failure
		}
	}
	return promisedError{errors.Join(err, fmt.Errorf("the deposit's transfer is not final yet; repeat this command with --nonce %d --any-tag", nonce))}
}

// sendTransfer sends a deposit's transfer as a wallet would, which renews its promise if that has broken. It reports whether a
// final block has used the transfer's nonce.
func sendTransfer(ctx context.Context, gateway string, d *fundedDeposit) (isNonceUsed bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, gatewayCallTimeout)
	defer cancel()
	_, errOfURL := rpcclient.ParseURL(gateway)
	endpoint := rpcclient.Join(gateway, "chain/"+d.chain)
	tx, errOfTx := ethtx.Decode(d.Tx)
	if err := errors.Join(errOfURL, errOfTx); err != nil {
		return false, err
	}
	if err = jsonrpc.Call(ctx, endpoint, nil, "eth_sendRawTransaction", d.Tx); errors.Is(err, refusal.NonceTooLow) {
		next, errOfNonce := finalNonce(ctx, gateway, d.chain, tx.From)
		return next > tx.Nonce, errors.Join(err, errOfNonce)
	}
	return false, err
}

// finalNonce returns an account's nonce after its chain's last final block.
func finalNonce(ctx context.Context, gateway, chain string, account common.Address) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, gatewayCallTimeout)
	defer cancel()
	var next hexutil.Uint64
	err := jsonrpc.Call(ctx, rpcclient.Join(gateway, "chain/"+chain), &next, "eth_getTransactionCount", account, "finalized")
	return uint64(next), err
}

// gatewayFlags are the flags of an operator's command that also acts as a user.
type gatewayFlags struct {
	URL []string `help:"The URLs of gateways, with an API key if they need one (default: those of the configuration)."`
}

func (f *gatewayFlags) gatewaysOf(network *config.Network) []string {
	if len(f.URL) > 0 {
		return f.URL
	}
	return gatewaysIn(network)
}

// trustingGateways returns a context whose calls trust the certificates that keelhaul init has made for the gateways.
func trustingGateways(ctx context.Context, network *config.Network) context.Context {
	certificates, err := textfile.Read(filepath.Join(network.Dir, config.TrustFile))
	if err != nil { // The file exists only if gateways serve TLS.
		return ctx
	}
	return rpcclient.Trusting(ctx, certificates)
}

type operatorPayoutCmd struct {
	settlementFlags
	gatewayFlags
	payoutFlags
}

func (c *operatorPayoutCmd) Run(ctx context.Context) error {
	s, err := c.connect()
	if err != nil {
		return c.unlessRepeated(err)
	}
	key, err := s.operatorKey(ctx)
	if err != nil {
		return c.unlessRepeated(err)
	}
	ctx = trustingGateways(ctx, s.Network)
	gateways, err := client.Dial(ctx, c.gatewaysOf(s.Network)...)
	if err != nil {
		return c.unlessRepeated(err)
	}
	return c.payOutBy(ctx, gateways, func(options client.PayoutOptions) (client.Payout, error) {
		return gateways.PayoutOf(ctx, key.Address, key.SignPayout, options)
	})
}
