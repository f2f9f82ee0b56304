package main

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/platform/textfile"
	"github.com/keelhaul/keelhaul/promise"
)

type sendCmd struct {
	Chains []string        `arg:"" optional:"" help:"The chains' names. The request gets one leg for each name (default: one leg on the first chain)."`
	To     *checkedAddress `xor:"to" placeholder:"ADDRESS" help:"The recipient of each leg (default: the sender)."`
	Value  etherAmount     `xor:"value" placeholder:"ETHER" help:"The amount of ether that each leg sends."`
	Data   hexData         `xor:"data" placeholder:"HEX" help:"Each leg's call data."`
	Gas    uint64          `xor:"gas" placeholder:"G" help:"Each leg's gas limit (default: an estimate on an EVM chain, and otherwise the lowest that is valid)."`
	Key    *string         `env:"KEELHAUL_PRIVATE_KEY" placeholder:"HEX" help:"The sender's private key (default: a new one, which has funds on a local network)."`
	Tx     signedTxs       `xor:"to,value,data,gas,price,tip,bind,quote,out-txs" placeholder:"HEX" help:"Send transactions that are signed already."`

	Tip         gweiAmount `xor:"tip" placeholder:"GWEI" help:"Pay exactly this on top of the base fee, which buys a higher penalty (default: what the network asks)."`
	MaxGasPrice gweiAmount `xor:"price" placeholder:"GWEI" help:"The highest gas price to pay when a chain is congested (default: 1000 base fees, but from 100 to 1000)."`
	limitFlags
	WaitFor     *client.ReceiptStage `enum:"committed,delivered" placeholder:"STAGE" help:"When the receipt comes: once the request is committed (the default), or once its legs are delivered to their chains too."`
	MustSucceed bool                 `help:"Try the legs on the promised state first, and send nothing if one fails there."`
	Exact       bool                 `help:"With --must-succeed: accept no other leg between the trial and the promise, which a busy chain may refuse."`
	Bind        *bool                `xor:"bind" negatable:"" help:"Commit each leg to the others and to these terms, so that nobody can send it alone or on other terms (default: if there are several legs)."`
	Quote       bool                 `xor:"quote" help:"Only print the blocks, the prices and the penalty that the request would get now."`

	Out    string `type:"path" placeholder:"FILE" help:"Also save the receipt in this file."`
	OutTxs string `type:"path" xor:"out-txs" placeholder:"FILE" help:"Before sending, save the signed transactions in this file, for the --tx of cancel and replace."`
	Result bool   `xor:"result" help:"Also print what each leg has done on an EVM chain, without waiting for its block."`
	Wait   bool   `xor:"wait" help:"Wait for the verdict too."`
	JSON   bool   `xor:"wait,result" help:"Print the receipt as JSON, which verify, verdict and claim read."`
	nodeFlags
}

// A promisedError is a failure after which the transactions are or may be promised. It has an exit code of its own, so
// that a script can tell that it must not pay again.
type promisedError struct{ error }

func (promisedError) ExitCode() int { return 3 }

// A flagError is a mistake in the flags that the parser does not notice. It has the exit code of those that it does.
type flagError struct{ error }

func (flagError) ExitCode() int { return 80 }

// checkFlags finds the mistakes that show without the network.
func (c *sendCmd) checkFlags() error {
	switch {
	case len(c.Tx) > 0 && len(c.Chains) > 0:
		return errors.New("a signed transaction names its own chain; give either chains or --tx")
	case c.Exact && !c.MustSucceed:
		return errors.New("--exact needs --must-succeed")
	case c.Quote && (c.MustSucceed || c.Wait || c.WaitFor != nil || c.Result || c.Out != "" || c.OutTxs != "" || len(c.Block) > 0):
		return errors.New("--quote prices the open blocks and sends nothing, so leave out --block, --must-succeed, --out, --out-txs, --result, --wait and --wait-for")
	}
	return c.check()
}

func (c *sendCmd) Run(ctx context.Context) error {
	called := time.Now()
	if err := c.checkFlags(); err != nil {
		return flagError{err}
	}
	if err := c.checkOut(); err != nil {
		return fmt.Errorf("nothing was sent, because the receipt could not be saved: %w", err)
	}
	gateways, err := c.dial(ctx)
	if err != nil {
		return c.advise(err, nil, "")
	}
	if len(c.Tx) == 0 && len(c.Chains) == 0 {
		c.Chains = []string{gateways.Network().Chains[0].Name}
	}
	if c.Quote {
		return c.printQuote(ctx, gateways, called)
	}
	receipt, err := c.requestPromise(ctx, gateways, called)
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Receipt != nil {
		receipt = refusal.Receipt
	}
	if receipt == nil {
		return withExitCode(err)
	}
	if err := errors.Join(err, c.report(ctx, gateways, receipt)); err != nil {
		return promisedError{fmt.Errorf("%w\nThe request is promised, so do not repeat it. This is its receipt:\n%s",
			err, receipt.AppendJSON(nil))}
	}
	return nil
}

// withExitCode turns the error of a request into a promisedError, unless it shows that the payment was not made.
func withExitCode(err error) error {
	refusal, refused := errors.AsType[*client.Error](err)
	mayBePromised := errors.Is(err, client.ErrOutcomeUnknown) || refused && refusal.MayBePromised
	if mayBePromised || errors.Is(err, client.ErrAlreadyIncluded) {
		return promisedError{err}
	}
	return err
}

// checkOut returns an error unless the file of --out can be written. It leaves that file as it was.
func (c *sendCmd) checkOut() error {
	if c.Out == "" {
		return nil
	}
	info, err := os.Stat(c.Out)
	if err == nil && info.Mode()&os.ModeNamedPipe != 0 {
		return nil // Closing a pipe would end its reader's input.
	}
	var file *os.File
	if err == nil {
		file, err = os.OpenFile(c.Out, os.O_WRONLY, 0)
	} else if file, err = os.OpenFile(c.Out, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644); err == nil {
		defer os.Remove(c.Out)
	}
	if err != nil {
		return err
	}
	return file.Close()
}

// report saves and prints a receipt, and with --wait its verdict. It saves first, because printing to a closed pipe
// ends the process.
func (c *sendCmd) report(ctx context.Context, gateways *client.Client, receipt *promise.Receipt) (err error) {
	if c.Out != "" {
		text := append(receipt.AppendJSON(nil), '\n')
		err = interruptibly(ctx, func() error { return os.WriteFile(c.Out, text, 0o644) })
	}
	if c.JSON {
		return errors.Join(err, json.NewEncoder(os.Stdout).Encode(receipt))
	}
	fmt.Printf("Promise %d is signed, and its receipt is verified.\n", receipt.Promise.Sequence)
	describe(gateways.Network(), receipt)
	if c.Result {
		printResults(ctx, gateways, receipt)
	}
	if !c.Wait {
		return err
	}
	verdict, failure := gateways.WaitVerdict(ctx, receipt)
	if failure == nil {
		fmt.Println(explain(receipt, verdict, c.mayBeInherited(ctx, receipt, verdict)))
		printReverts(ctx, gateways, &receipt.Promise)
	}
	return errors.Join(err, failure)
}

// requestPromise gets a promise for the transactions of --tx, or else for new transactions that it builds and signs.
func (c *sendCmd) requestPromise(ctx context.Context, gateways *client.Client, called time.Time) (*promise.Receipt, error) {
	network := gateways.Network()
	options, err := c.options(ctx, gateways, called, c.findChains(network))
	if err != nil {
		return nil, c.advise(err, nil, "")
	}
	if c.WaitFor != nil {
		options.WaitFor = *c.WaitFor
	}
	if c.Exact {
		options.MustSucceed = client.Exact
	} else if c.MustSucceed {
		options.MustSucceed = client.Likely
	}
	if len(c.Tx) > 0 {
		receipt, err := gateways.Promise(ctx, c.Tx.list(), options)
		return receipt, c.advise(err, c.Tx.list(), flagsFor(network, gateways.SentOptions(c.Tx.list(), options)))
	}
	return c.signAndSend(ctx, gateways, options)
}

// findChains returns the chain of each leg, and spells c.Chains as the network does.
func (c *sendCmd) findChains(network *client.Network) (ids []uint64) {
	ids = c.Tx.chainIDs()
	for i, name := range c.Chains {
		c.Chains[i] = spellingIn(network, name)
		chain, _ := network.Chain(c.Chains[i]) // The Pipeline refuses an unknown name.
		ids = append(ids, chain.ChainID)
	}
	return ids
}

func (s signedTxs) chainIDs() (ids []uint64) {
	for _, signed := range s {
		ids = append(ids, signed.tx.ChainId().Uint64())
	}
	return ids
}

// calls returns the key and the calls that the flags describe, and says in options whether they are bound.
func (c *sendCmd) calls(options *client.Options) (*ecdsa.PrivateKey, []client.Call, error) {
	options.Binding = client.BindNever
	if *cmp.Or(c.Bind, new(len(c.Chains) > 1)) || c.Beneficiary != nil {
		options.Binding = client.BindAlways
	}
	key, err := crypto.GenerateKey()
	if c.Key != nil {
		key, err = crypto.HexToECDSA(strings.TrimPrefix(*c.Key, "0x"))
	}
	if err != nil {
		return nil, nil, flagError{errors.New("give the private key as 64 hex digits")}
	}
	var tip *big.Int
	if c.Tip.wei > 0 {
		tip = new(big.Int).SetUint64(c.Tip.wei)
	}
	var calls []client.Call
	for _, chain := range c.Chains {
		to := cmp.Or((*common.Address)(c.To), new(crypto.PubkeyToAddress(key.PublicKey)))
		calls = append(calls, client.Call{
			Chain: chain, To: *to, Value: c.Value.wei.ToBig(), Data: c.Data.Bytes,
			Gas: c.Gas, Tip: tip, MaxGasPrice: c.MaxGasPrice.wei,
		})
	}
	return key, calls, nil
}

func (c *sendCmd) signAndSend(
	ctx context.Context, gateways *client.Client, options client.Options,
) (*promise.Receipt, error) {
	key, calls, err := c.calls(&options)
	if err != nil {
		return nil, err
	}
	if c.OutTxs != "" {
		options.OnSigned = func(signed client.Request) error {
			if terms := flagsFor(gateways.Network(), signed.Options); options.Binding == client.BindAlways {
				fmt.Fprintf(os.Stderr, "The transactions in %s are bound to these terms, which send --tx and report-split need:%s\n", c.OutTxs, terms)
			}
			return saveTxs(c.OutTxs, signed.Txs)
		}
	}
	future := gateways.Pipeline(ctx, key).Send(options, calls...)
	receipt, err := future.Wait()
	if undelivered := future.Undelivered(); undelivered != nil {
		fmt.Fprintf(os.Stderr, "The request was promised. To be paid if that breaks, give this receipt to keelhaul verdict --wait:\n%s\n", undelivered.AppendJSON(nil))
	}
	if errors.Is(err, client.ErrUnderpriced) {
		err = fmt.Errorf("%w\nTo pay that much, raise --max-gas-price", err)
	}
	if errors.Is(err, client.ErrPenaltyTooLow) {
		err = fmt.Errorf("%w\n%s", err, penaltyAdvice(gateways.Network(), future.Txs(), cmp.Or(c.MinPenalty.orNil(), options.Penalty)))
	}
	return receipt, c.advise(err, future.Txs(), flagsFor(gateways.Network(), future.Options()))
}

// advise adds to the error of a request for txs what the user must know in order not to pay twice. flags give the
// request's options.
func (c *sendCmd) advise(err error, txs []*types.Transaction, flags string) error {
	isPromised := err == nil || errors.Is(err, client.ErrAlreadyKnown) || errors.Is(err, client.ErrAlreadyIncluded)
	isSettled := isPromised || errors.Is(err, client.ErrNonceTooLow)
	refusal, _ := errors.AsType[*client.Error](err)
	isOver := errors.Is(err, client.ErrExpired) || errors.Is(err, client.ErrPromiseBroken) ||
		refusal != nil && refusal.Reason == client.ErrPruned && refusal.LimitsPassed
	switch {
	case errors.Is(err, client.ErrOutcomeUnknown):
		if c.WaitFor != nil {
			flags += " --wait-for " + string(*c.WaitFor)
		}
		if c.MustSucceed {
			flags += " --must-succeed"
		}
		if c.Exact {
			flags += " --exact"
		}
		err = fmt.Errorf("%w\nIt may have been promised. To stop it, give its --tx to keelhaul cancel. To find out without "+
			"paying twice, send it again with --tx %s%s", err, strings.Join(inHex(txs), " --tx "), flags)
	case len(c.Tx) > 0 && isOver:
		err = fmt.Errorf("%w\nThis settles an earlier attempt too, if that had the same --block and --expires-at", err)
	case len(c.Tx) > 0 && !isSettled:
		// This process cannot know of an earlier one's attempts.
		err = fmt.Errorf("%w\nIf an earlier attempt ended in outcome_unknown, that attempt may still be promised", err)
		if saysNothingOfRequest(err) || errors.Is(err, client.ErrSenderRecovering) { // The leg in doubt may be its own.
			err = promisedError{err}
		}
	}
	return err
}

// saysNothingOfRequest reports whether a request that was paid long ago could get err too.
func saysNothingOfRequest(err error) bool {
	if objection, _ := errors.AsType[*client.Error](err); objection != nil && objection.TurnedAway {
		return true
	}
	reason, _ := errors.AsType[client.Reason](err)
	return slices.Contains([]client.Reason{client.ErrUnavailable, client.ErrOverloaded, client.ErrRateLimited, client.ErrPruned}, reason)
}

// hexData is a flag that holds bytes in 0x-hex.
type hexData struct{ hexutil.Bytes }

// A checkedAddress is an address on the command line. If it is in mixed case, its EIP-55 checksum must be right.
type checkedAddress common.Address

func (a *checkedAddress) UnmarshalText(text []byte) error {
	return textfile.ParseAddress(string(text), (*common.Address)(a))
}
