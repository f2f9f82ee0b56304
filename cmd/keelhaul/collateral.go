package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/ops/operatorkey"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/settlement"
)

type collateralCmd struct {
	Show         showCollateralCmd `cmd:"" help:"Show the escrow, the bond and the signers."`
	Deposit      depositCmd        `cmd:"" help:"Out of a balance on a chain, pay any debts, and add the rest to the escrow or the bond."`
	Withdraw     withdrawCmd       `cmd:"" help:"Announce a withdrawal from the escrow. The amount goes to the operator's balance in the ledger once no promise that it backs can be claimed any more."`
	Payout       operatorPayoutCmd `cmd:"" help:"Move withdrawn collateral from the ledger to a chain."`
	Refund       refundCmd         `cmd:"" help:"Move ether that a contract has paid to a deposit vault to its owner's balance in the ledger."`
	AddSigner    addSignerCmd      `cmd:"" help:"Register a key that signs receipts."`
	RetireSigner retireSignerCmd   `cmd:"" help:"Retire a key that no sequencer uses any more. The receipts that the key has signed stay valid."`

	AllowWithdrawals allowWithdrawalsCmd `cmd:"" help:"Set how much more users can withdraw from a chain with a surety."`
}

type showCollateralCmd struct{ settlementFlags }

func (c *showCollateralCmd) Run(ctx context.Context) error {
	s, err := c.connect()
	if err != nil {
		return err
	}
	return s.show(ctx)
}

type withdrawCmd struct {
	operatorTxFlags
	Ether etherAmount `arg:"" help:"The amount of ether, such as 2.5."`
}

func (c *withdrawCmd) Run(ctx context.Context) error {
	return c.send(ctx, &record.OperatorTx{Kind: record.Withdraw, Amount: c.Ether.wei})
}

type refundCmd struct {
	operatorTxFlags
	Ether etherAmount    `arg:"" help:"The amount of ether, such as 2.5."`
	From  string         `required:"" placeholder:"CHAIN" help:"The EVM chain whose deposit vault has the ether."`
	To    checkedAddress `required:"" placeholder:"ADDRESS" help:"The owner, who needs its key to pay the ether out."`

	FromOthersPayouts bool `help:"On a chain with its own ether, refund more than is left of the payouts to the owner. Others can then withdraw that much less."`
}

func (c *refundCmd) Run(ctx context.Context) error {
	s, err := c.connect()
	if err != nil {
		return c.unlessRepeated(err)
	}
	chain := &record.ChainTerms{Name: spelling(c.From, s.ChainNames())}
	if err := c.checkIsOwners(ctx, s, chain.Name); err != nil {
		return c.unlessRepeated(err)
	}
	return c.send(ctx, &record.OperatorTx{Kind: record.Refund, Amount: c.Ether.wei, Signer: common.Address(c.To), Chain: chain})
}

// checkIsOwners fails if the refund would come out of what payouts have brought to other addresses. A repeat whose nonce is
// used can move nothing.
func (c *refundCmd) checkIsOwners(ctx context.Context, s *settlementClient, chain string) error {
	if c.FromOthersPayouts {
		return nil
	}
	var now collateral
	if err := s.call(ctx, &now, "keelhaul_collateral"); err != nil || c.Nonce != nil && *c.Nonce < uint64(now.OperatorNonce) {
		return err
	}
	chainID, err := s.chainRedeemingByAddress(ctx, chain)
	if err != nil || chainID == nil {
		return err
	}
	var owner struct{ Redeemable hexutil.Big }
	err = s.call(ctx, &owner, "keelhaul_getWithdrawals", *chainID, common.Address(c.To))
	if left := owner.Redeemable.ToInt(); err == nil && c.Ether.wei.CmpBig(left) > 0 {
		return fmt.Errorf("%s has its own ether, and only %s ether are left of the payouts to that owner; any more comes out of "+
			"what others can withdraw, and needs --from-others-payouts", chain, inEther(left))
	}
	return err
}

// chainRedeemingByAddress returns a chain's ID if each of its addresses can redeem only its own payouts, and otherwise nil.
func (s *settlementClient) chainRedeemingByAddress(ctx context.Context, name string) (*hexutil.Uint64, error) {
	var chains []struct {
		Name             string
		ChainID          hexutil.Uint64
		RedeemsByAddress bool
	}
	err := s.call(ctx, &chains, "keelhaul_getTransit")
	for _, listed := range chains {
		if listed.Name == name && listed.RedeemsByAddress {
			return &listed.ChainID, err
		}
	}
	return nil, err
}

type allowWithdrawalsCmd struct {
	operatorTxFlags
	Ether etherOrNone `arg:"" help:"The amount of ether, which replaces what is left of the chain's cap. 0 stops its withdrawals."`
	From  string      `required:"" placeholder:"CHAIN" help:"The chain. Whoever runs it can take this much from its users."`
}

func (c *allowWithdrawalsCmd) Run(ctx context.Context) error {
	network, err := c.load()
	if err != nil {
		return c.unlessRepeated(err)
	}
	chain := &record.ChainTerms{Name: spelling(c.From, network.ChainNames())}
	return c.send(ctx, &record.OperatorTx{Kind: record.AllowWithdrawals, Amount: c.Ether.wei, Chain: chain})
}

type addSignerCmd struct {
	operatorTxFlags
	Address checkedAddress `arg:"" help:"The key's address."`
}

func (c *addSignerCmd) Run(ctx context.Context) error {
	return c.send(ctx, &record.OperatorTx{Kind: record.AddSigner, Signer: common.Address(c.Address)})
}

// Validate refuses the zero address, which a contract's ecrecover returns for an invalid signature.
func (c *addSignerCmd) Validate() error {
	if c.Address == (checkedAddress{}) {
		return errors.New("no key has the zero address")
	}
	return nil
}

type retireSignerCmd struct {
	operatorTxFlags
	Address checkedAddress `arg:"" help:"The key's address."`
	Stolen  bool           `help:"Take the key off the list at once, also if it is retired already. It then binds only for the deadlines that clients can have accepted. A predecessor's key is put under the successor's fund."`
}

func (c *retireSignerCmd) Run(ctx context.Context) error {
	s, err := c.connect()
	if err != nil {
		return c.unlessRepeated(err)
	}
	address := common.Address(c.Address)
	if isOld := c.Stolen && s.Genesis.WasOldSigner(address); c.Nonce == nil && !isOld && s.isSpareSigner(ctx, address) {
		if err := s.Note(discarding(address)); err != nil {
			return err
		}
		fmt.Printf("%s is not registered. It is noted as given up, so a successor will treat it as retired.\n", address)
		return nil
	}
	tx := &record.OperatorTx{Kind: record.RetireSigner, Signer: address}
	if c.Stolen {
		tx.Amount.SetUint64(record.StolenSigner)
	}
	return c.send(ctx, tx)
}

// settlementFlags are the flags of every command that calls the settlement members.
type settlementFlags struct {
	configFlags
}

// operatorTxFlags are the flags of every command that sends an operator transaction.
type operatorTxFlags struct {
	settlementFlags
	Nonce  *uint64 `placeholder:"N" help:"Repeat the operator transaction that had this nonce. The transaction takes effect at most once."`
	Tag    uint64  `placeholder:"N" xor:"tag" help:"With --nonce, the tag that the run to repeat has printed."`
	AnyTag bool    `xor:"tag" help:"With --nonce, count an equal transaction of any command as this one, as after a run that has printed no tag."`
}

// untaggedRuns is the tag of the runs that have --nonce alone. They repeat each other, and no run that has drawn its own tag.
const untaggedRuns = 1

// record signs an operator transaction with the operator's key, and waits until the transaction is in the record.
func (f *operatorTxFlags) record(ctx context.Context, s *settlementClient, tx *record.OperatorTx) (err error) {
	if (f.Tag != 0 || f.AnyTag) && f.Nonce == nil {
		return errors.New("--tag needs --nonce, and so does --any-tag; give them as the failed command printed them")
	}
	if f.Nonce != nil {
		if tx.Nonce, tx.Tag = *f.Nonce, f.Tag; f.Tag == 0 && !f.AnyTag {
			tx.Tag = untaggedRuns
		}
		if err = s.sendSigned(ctx, tx); f.Tag == 0 && !f.AnyTag && errors.Is(err, refusal.NonceTooLow) {
			return promisedError{fmt.Errorf("%w\nThis run has done nothing. If an earlier run of this command may have had that nonce, add the --tag "+
				"that it printed, or else --any-tag. For a further transaction, leave out --nonce", err)}
		}
	} else {
		err = s.sendNext(ctx, tx)
	}
	wasSigned := tx.Signature != [65]byte{}
	if err != nil && wasSigned && jsonrpc.Inconclusive(err) {
		return promisedError{fmt.Errorf("%w\nThe operator transaction may still take effect. To be sure that it does so once, "+
			"repeat this command with %s", err, flagsToRepeat(tx))}
	}
	if wasSigned && record.RulesOutOperatorTx(err) {
		return err
	} else if err != nil {
		return f.unlessRepeated(err)
	}
	fmt.Printf("Operator transaction %d is in the record.\n", tx.Nonce)
	return nil
}

// unlessRepeated returns the failure of a run that has had no effect. For a repeat, that says nothing of the earlier run.
func (f *operatorTxFlags) unlessRepeated(err error) error {
	if f.Nonce == nil {
		return err
	}
	flags := repeatFlags(*f.Nonce, f.Tag)
	if f.AnyTag {
		flags += " --any-tag"
	}
	return promisedError{fmt.Errorf("%w\nThis run has had no effect. An earlier one may have, so go on only with %s", err, flags)}
}

// flagsToRepeat returns the flags with which a command signs the same operator transaction again.
func flagsToRepeat(tx *record.OperatorTx) string {
	if tx.Tag == 0 {
		return fmt.Sprintf("--nonce %d --any-tag", tx.Nonce)
	}
	return repeatFlags(tx.Nonce, tx.Tag)
}

// send calls record, and shows the result.
func (f *operatorTxFlags) send(ctx context.Context, tx *record.OperatorTx) error {
	s, err := f.connect()
	if err != nil {
		return f.unlessRepeated(err)
	}
	if err := f.record(ctx, s, tx); err != nil {
		return err
	}
	switch tx.Kind {
	case record.Withdraw:
		fmt.Printf("The withdrawal is due in %d settlement blocks. Until then, the amount can still pay penalties.\n"+
			"It then goes to the operator's balance, which keelhaul collateral payout moves to a chain.\n", rules.LookbackBlocks(s.Genesis))
		if succession := s.Genesis.Succession; succession != nil {
			fmt.Printf("From release 5 on, it also waits for block %d, until which old receipts can be claimed.\n", succession.ClaimsUntil)
		}
	case record.RetireSigner:
		if s.Genesis.WasOldSigner(tx.Signer) {
			fmt.Println("From now on, the claims of this key's receipts share the fund for old receipts, and end when that is spent.")
			break
		}
		if !tx.Amount.IsZero() {
			fmt.Println("The key is listed no more. What it has signed, or signs with a near deadline, can still be claimed in time.")
			break
		}
		fmt.Printf("The key stays listed for %d settlement blocks. Receipts that it signs in that time still bind.\n",
			rules.LookbackBlocks(s.Genesis))
	}
	return s.showAfterTx(ctx)
}

// showAfterTx is show for a command whose operator transaction has taken effect.
func (s *settlementClient) showAfterTx(ctx context.Context) error {
	if err := s.show(ctx); err != nil {
		return promisedError{fmt.Errorf("%w\nThe command has taken effect, so do not repeat it", err)}
	}
	return nil
}

// A settlementClient calls whichever settlement member answers.
type settlementClient struct {
	*config.Network
	members *jsonrpc.HedgedCaller
	// successor is set by the command that makes that key the operator's.
	successor *operatorkey.Key
	// recheck, unless it is nil, repeats a command's checks once a transaction is signed, which may take any time.
	recheck func(context.Context) error
}

func (f *settlementFlags) connect() (*settlementClient, error) {
	network, err := f.load()
	if err != nil {
		return nil, err
	}
	return &settlementClient{Network: network, members: jsonrpc.NewHedgedCaller(3*time.Second, network.CallURLs(config.Settlement))}, nil
}

func (s *settlementClient) call(ctx context.Context, result any, method string, params ...any) error {
	return s.act(ctx, nil, result, method, params...)
}

// act is jsonrpc.HedgedCaller.Act with a time limit.
func (s *settlementClient) act(ctx context.Context, isForGood func(error) bool, result any, method string, params ...any) error {
	// The last member is called only after the others have been given some time.
	ctx, cancel := context.WithTimeout(ctx, 12*time.Second+settlement.SubmitTimeout(s.Genesis))
	defer cancel()
	return s.members.Act(ctx, isForGood, result, method, params...)
}

// sendNext gives an operator transaction the next nonce, signs it, and waits until it is in the record.
func (s *settlementClient) sendNext(ctx context.Context, tx *record.OperatorTx) error {
	var before collateral
	if err := s.call(ctx, &before, "keelhaul_collateral"); err != nil {
		return err
	}
	// Another command may have read the same nonce. The tag keeps this one from reporting that one's success.
	tx.Nonce, tx.Tag = uint64(before.OperatorNonce), record.NewTag()
	return s.sendAfter(ctx, &before, tx)
}

var errNotSent = errors.New("the signed order was not sent")

// sendSigned is sendNext for a transaction that has its nonce.
func (s *settlementClient) sendSigned(ctx context.Context, tx *record.OperatorTx) error {
	var before collateral
	if err := s.call(ctx, &before, "keelhaul_collateral"); err != nil {
		return err
	}
	return s.sendAfter(ctx, &before, tx)
}

func (s *settlementClient) sendAfter(ctx context.Context, before *collateral, tx *record.OperatorTx) error {
	if err := s.sign(ctx, before, tx); err != nil {
		return err
	}
	if s.recheck != nil {
		if err := s.recheck(ctx); err != nil {
			return fmt.Errorf("%w: %w", errNotSent, err)
		}
	}
	takeBack := noteOperatorTx(s.Network, tx)
	err := s.act(ctx, record.RulesOutOperatorTx, nil, "keelhaul_move", hexutil.Bytes((&record.Action{OperatorTx: tx}).Encode()))
	if noteOutcome(s.Network, tx, err); err != nil && !jsonrpc.Inconclusive(err) {
		takeBack()
	}
	return err
}

// collateral is the result of keelhaul_collateral.
type collateral struct {
	Escrow, Reserved, Withdrawing, Bond, Burned, Debt hexutil.Big
	OperatorNonce, SettlementBlock                    hexutil.Uint64
	// Operator is zero from a member of release 5, and KeyChanges is nil before release 6.
	Operator   common.Address
	KeyChanges *hexutil.Uint64
}

// show prints the collateral and the signers.
func (s *settlementClient) show(ctx context.Context) error {
	var c collateral
	var signers []common.Address
	var balance hexutil.Big
	err := errors.Join(s.call(ctx, &c, "keelhaul_collateral"), s.call(ctx, &signers, "keelhaul_getSigners"),
		s.call(ctx, &balance, "keelhaul_getBalance", s.operatorOf(&c)))
	if err != nil {
		return err
	}
	printAmount := func(name string, wei *hexutil.Big) { fmt.Printf("%-15s %s ether\n", name, inEther(wei.ToInt())) }
	fmt.Printf("At settlement block %d:\n", c.SettlementBlock)
	printAmount("escrow", &c.Escrow)
	printAmount("  reserved", &c.Reserved)
	printAmount("  withdrawing", &c.Withdrawing)
	printAmount("bond", &c.Bond)
	printAmount("burned", &c.Burned)
	printAmount("debt", &c.Debt)
	printAmount("to pay out", &balance)
	var chains []struct {
		Name                     string
		Surety, Allowance, Stray *hexutil.Big
		Held, AtCap              []struct {
			TxHash   common.Hash
			From     common.Address
			Rest     hexutil.Big
			Promised bool
		}
	}
	if err := s.call(ctx, &chains, "keelhaul_getTransit"); err != nil {
		return err
	}
	for _, chain := range chains {
		if chain.Surety != nil {
			printAmount("surety of "+chain.Name, chain.Surety)
		}
		if chain.Allowance != nil {
			printAmount("  cap left", chain.Allowance)
		}
		for _, w := range chain.AtCap {
			fmt.Printf("  %s ether wait at the cap, of the withdrawal %s of %s\n", inEther(w.Rest.ToInt()), w.TxHash, w.From)
		}
		if chain.Stray != nil {
			printAmount("to refund on "+chain.Name, chain.Stray)
		}
		for _, w := range chain.Held {
			doubt := map[bool]string{false: "; the record saw no promise for it, so the chain may have forged it"}[w.Promised]
			fmt.Printf("  %s ether were held of the withdrawal %s of %s%s\n", inEther(w.Rest.ToInt()), w.TxHash, w.From, doubt)
		}
	}
	fmt.Printf("%-15s %s\n", "operator", s.operatorOf(&c))
	for _, signer := range signers {
		fmt.Printf("%-15s %s\n", "signer", signer)
	}
	return nil
}
