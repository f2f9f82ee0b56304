package ledger_test

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"pgregory.net/rapid"

	"github.com/keelhaul/keelhaul/internal/record/ledger"
)

func TestTheBalancesAgreeWithAnArray(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var want [200]uint64
		address := func(i int) common.Address { return common.Address{0: byte(i / 16), 19: byte(i)} }
		wantAccounts := func() (accounts []ledger.Account) {
			for i, wei := range want {
				if wei > 0 {
					accounts = append(accounts, ledger.Account{Address: address(i), Balance: uint256.Int{wei}})
				}
			}
			return accounts
		}
		for i := range rapid.IntRange(0, len(want)).Draw(t, "funded") {
			want[i] = 2
		}
		l := ledger.New(uint256.Int{}, uint256.Int{})
		l.Restore(rapid.Permutation(wantAccounts()).Draw(t, "restored"))
		later, wantLater := l.AccountsLater(), wantAccounts()
		anyAccount, anyAmount := rapid.IntRange(0, len(want)-1), rapid.Uint64Range(0, 3)
		t.Repeat(map[string]func(*rapid.T){
			"credit": func(t *rapid.T) {
				i, wei := anyAccount.Draw(t, "account"), anyAmount.Draw(t, "wei")
				l.Return(address(i), uint256.Int{wei})
				want[i] += wei
			},
			"debit": func(t *rapid.T) {
				i, wei := anyAccount.Draw(t, "account"), anyAmount.Draw(t, "wei")
				l.Debit(ledger.PaidOut, address(i), uint256.Int{wei})
				want[i] -= min(want[i], wei)
			},
			"end a block": func(*rapid.T) { l.TakeEntries() },
			"snapshot":    func(*rapid.T) { later, wantLater = l.AccountsLater(), wantAccounts() },
			"": func(t *rapid.T) {
				var sum uint64
				for i, wei := range want {
					if sum += wei; l.Balance(address(i)) != (uint256.Int{wei}) {
						t.Fatalf("account %d has %v, want %d", i, l.Balance(address(i)), wei)
					}
				}
				if l.Sum() != (uint256.Int{sum}) || !slices.Equal(l.Accounts(), wantAccounts()) {
					t.Fatalf("the sum is %v, want %d, and the accounts are %v", l.Sum(), sum, l.Accounts())
				}
				if !slices.Equal(later(), wantLater) {
					t.Fatal("a snapshot has changed")
				}
			},
		})
	})
}
