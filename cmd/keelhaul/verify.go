package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/platform/textfile"
	"github.com/keelhaul/keelhaul/promise"
)

type verifyCmd struct {
	receiptArg
	Network     string         `type:"existingfile" placeholder:"FILE" help:"A saved result of keelhaul_network. With this file, no node is called."`
	Tx          signedTxs      `placeholder:"HEX" help:"Also check that the receipt covers these signed transactions, with a fair penalty and deadline."`
	Salt        common.Hash    `placeholder:"HEX" help:"The salt with which the transactions of --tx were sent."`
	Penalty     etherAmount    `placeholder:"ETHER" help:"The penalty that the request of --tx named. The receipt's must be at most that."`
	MinPenalty  etherAmount    `placeholder:"ETHER" help:"The lowest penalty that the request of --tx accepted: its --min-penalty, or else its --penalty."`
	Beneficiary checkedAddress `placeholder:"ADDRESS" help:"The beneficiary that the request of --tx named."`
	JSON        bool           `help:"Print the result as JSON: {valid, promiseHash, signer, asOfBlock, needsNewerNetwork} or {valid, error}."`
	nodeFlags
}

// errNeedsNewerNetwork has the exit code of an unknown outcome, since the receipt may well bind.
var errNeedsNewerNetwork = promisedError{errors.New("the saved network is too old to tell whether the receipt binds, since its key may " +
	"have been retired since; check it against a newer one")}

func (c *verifyCmd) Run(ctx context.Context) error {
	if len(c.Tx) == 0 && c.Salt != (common.Hash{}) {
		return errors.New("--salt is checked only together with --tx")
	}
	if len(c.Tx) == 0 && (c.Penalty.orNil() != nil || c.MinPenalty.orNil() != nil || c.Beneficiary != checkedAddress{}) {
		return errors.New("--penalty, --min-penalty and --beneficiary are checked only together with --tx")
	}
	network, binds, err := c.network(ctx)
	if err != nil {
		return err
	}
	receipt, err := c.verify(ctx, network, binds)
	if err != nil {
		_, isOutage := errors.AsType[client.Reason](err)
		if c.JSON && !isOutage && ctx.Err() == nil {
			// An error in printing is ignored, because the exit code reports the invalid receipt too.
			_ = json.NewEncoder(os.Stdout).Encode(map[string]any{"valid": false, "error": err.Error()})
		}
		return err
	}
	if len(c.Tx) > 0 && !knowsHeightAtSeal(network, receipt) {
		fmt.Fprintln(os.Stderr, "The network's settlement block is older than the promise, so a deadline that is too "+
			"early would go unnoticed.")
	}
	domain, predecessor := network.Domain, network.PredecessorOf(receipt)
	if predecessor != nil {
		domain = predecessor.Domain
	}
	signer, _ := domain.Signer(receipt.Batch, receipt.Signature) // The signature was verified above.
	validity, _ := network.VerifyAsOf(receipt)                   // A gateway's check may have accepted it by a newer list.
	validity.NeedsNewerNetwork = validity.NeedsNewerNetwork && c.Network != ""
	var doubt error
	if validity.NeedsNewerNetwork {
		doubt = errNeedsNewerNetwork
	}
	if c.JSON {
		result := map[string]any{
			"valid": true, "promiseHash": receipt.Promise.Hash(), "signer": signer,
			"asOfBlock": validity.AsOfBlock, "needsNewerNetwork": validity.NeedsNewerNetwork,
		}
		return cmp.Or(json.NewEncoder(os.Stdout).Encode(result), doubt)
	}
	if doubt == nil {
		fmt.Print("The receipt is valid: ")
	}
	fmt.Printf("%s signed promise %d.\n", signer, receipt.Promise.Sequence)
	fmt.Printf("That is by the signers of settlement block %d.\n", validity.AsOfBlock)
	describe(network, receipt)
	if predecessor != nil {
		fmt.Printf("It is a predecessor's, so only its places count, and not its deadline. Unless it has a verdict, "+
			"claim it by settlement block %d.\n", network.OldClaimsUntil)
	}
	return doubt
}

// verify reads the receipt and checks that it binds. With --tx, it also checks the receipt against the request.
func (c *verifyCmd) verify(ctx context.Context, network *client.Network, binds bindingCheck) (*promise.Receipt, error) {
	receipt, err := c.read(ctx)
	if err != nil {
		return nil, err
	}
	if len(c.Tx) > 0 && c.Network != "" {
		return receipt, network.Check(receipt, c.request())
	}
	return receipt, binds(ctx, receipt)
}

// request returns the request that --tx and its terms describe.
func (c *verifyCmd) request() client.Request {
	options := client.Options{Salt: c.Salt, Penalty: c.Penalty.orNil(), Beneficiary: common.Address(c.Beneficiary)}
	options.MinPenalty = c.MinPenalty.orNil()
	return client.Request{Txs: c.Tx.list(), Options: options}
}

// knowsHeightAtSeal reports whether the network's settlement block is recent enough for Network.Check to catch a
// deadline that is too early.
func knowsHeightAtSeal(network *client.Network, receipt *promise.Receipt) bool {
	until := network.Settlement.Time.Add(time.Duration(network.GraceBlocks) * network.SettlementBlock)
	sealsLater := func(leg promise.Leg) bool { return network.Seal(leg).After(until) }
	return !slices.ContainsFunc(receipt.Promise.Legs, sealsLater)
}

// A bindingCheck checks that a receipt binds the operator.
type bindingCheck func(context.Context, *promise.Receipt) error

// network returns the network's rules and the check by its signers, from the file of --network or else from a gateway.
func (c *verifyCmd) network(ctx context.Context) (*client.Network, bindingCheck, error) {
	if c.Network == "" {
		gateways, err := c.dial(ctx)
		if err != nil {
			return nil, nil, err
		}
		if len(c.Tx) == 0 {
			return gateways.Network(), gateways.Verify, nil
		}
		answers := func(ctx context.Context, r *promise.Receipt) error { return gateways.Check(ctx, r, c.request()) }
		return gateways.Network(), answers, nil
	}
	var text []byte
	err := interruptibly(ctx, func() (err error) {
		text, err = textfile.Read(c.Network)
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	network := new(client.Network)
	if err := json.Unmarshal(text, network); err != nil {
		return nil, nil, fmt.Errorf("%s should hold the result of keelhaul_network: %w", c.Network, err)
	}
	binds := func(_ context.Context, r *promise.Receipt) error { return network.Verify(r) }
	return network, binds, nil
}
