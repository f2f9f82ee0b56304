package main

import (
	"bufio"
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"math/big"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/client"
)

type statementCmd struct {
	Beneficiary checkedAddress `required:"" placeholder:"ADDRESS" help:"Whose promises and payments to list."`
	Since       pastTime       `default:"24h" help:"The start of the period: a duration such as 90m or 7d, a date in UTC, or a time such as 2027-01-31T09:00:00Z."`
	CSV         bool           `help:"Print CSV, with amounts in wei."`
	nodeFlags
}

// A pastTime is a flag that names a time, or how long ago that was.
type pastTime struct{ at time.Time }

func (p *pastTime) UnmarshalText(text []byte) error {
	const maxDays = 100 * 365
	now := time.Now()
	if ago, err := time.ParseDuration(string(text)); err == nil {
		p.at = now.Add(-ago)
	}
	if number, isDays := strings.CutSuffix(string(text), "d"); isDays {
		if days, err := strconv.Atoi(number); err == nil && days > 0 {
			p.at = now.Add(-time.Duration(min(days, maxDays)) * 24 * time.Hour)
		}
	}
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if at, err := time.Parse(layout, string(text)); err == nil {
			p.at = at
		}
	}
	if p.at.IsZero() || !p.at.Before(now) {
		return fmt.Errorf("%q is not a time in the past; give a duration such as 24h or 7d, or a date such as 2027-01-31", text)
	}
	return nil
}

func (c *statementCmd) Run(ctx context.Context) error {
	urls, err := c.urls()
	if err != nil {
		return err
	}
	s, err := client.NewRecord(urls[0], urls[1:]...).Statement(ctx, common.Address(c.Beneficiary), c.Since.at)
	if err != nil {
		return err
	}
	out := bufio.NewWriter(os.Stdout)
	notes := io.Writer(out)
	if c.CSV {
		writeStatementCSV(out, s)
		notes = os.Stderr
	} else {
		writeStatementTable(out, s)
	}
	if s.Pruned {
		fmt.Fprintf(notes, "This statement is incomplete: the record before %s is pruned. Earlier payments are in the opening balance.\n",
			inUTC(s.From))
	}
	return out.Flush()
}

// writeStatementCSV writes a line for each row, between those of the opening and the closing balance.
func writeStatementCSV(out *bufio.Writer, s *client.Statement) {
	w := csv.NewWriter(out)
	defer w.Flush()
	w.Write([]string{
		"time", "settlement_block", "kind", "sequence", "status", "judged", "penalty", "credit", "debit", "balance",
		"request_id", "legs", "payout_chain_id", "payout_to",
	})
	writeBalance := func(at time.Time, kind, status string, balance *big.Int) {
		w.Write([]string{0: inUTC(at), 2: kind, 4: status, 7: "0", 8: "0", 9: balance.String(), 13: ""})
	}
	writeBalance(s.From, "opening", map[bool]string{true: "pruned"}[s.Pruned], s.Opening)
	for _, row := range s.Rows {
		line := []string{
			inUTC(row.Time), unlessZero(row.SettlementBlock), row.Kind, unlessZero(uint64(row.Sequence)), string(row.Status),
			inUTC(row.Judged), "", row.Credit.String(), row.Debit.String(), row.Balance.String(), "", "", "", "",
		}
		if p := row.Promise; p != nil {
			var legs []string
			for _, leg := range p.Legs {
				legs = append(legs, fmt.Sprintf("%d:%d:%d:%s", leg.ChainID, leg.BlockNumber, leg.Position, leg.TxHash.Hex()))
			}
			line[6], line[10], line[11] = p.Penalty.Dec(), p.RequestID.Hex(), strings.Join(legs, " ")
		}
		if row.ChainID != 0 {
			line[12], line[13] = unlessZero(row.ChainID), row.To.Hex()
		}
		w.Write(line)
	}
	writeBalance(s.To, "closing", "", s.Closing)
}

// writeStatementTable writes the rows, and then their sums.
func writeStatementTable(out *bufio.Writer, s *client.Statement) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "Time\tKind\tPromise\tEther\tBalance\tDetails")
	promises, credits, debits := map[client.Status]int{}, new(big.Int), new(big.Int)
	for _, row := range s.Rows {
		credits.Add(credits, row.Credit)
		debits.Add(debits, row.Debit)
		var amount, balance, details string
		if p := row.Promise; p != nil {
			promises[row.Status]++
			details = fmt.Sprintf("cover %s, %s", inEther(p.Penalty.ToBig()), row.Status)
			if !row.Judged.IsZero() {
				details += " at " + inUTC(row.Judged)
			}
		} else {
			amount, balance = inEther(new(big.Int).Sub(row.Credit, row.Debit)), inEther(row.Balance)
		}
		if row.ChainID != 0 {
			details = fmt.Sprintf("to %s on chain %d", row.To, row.ChainID)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", inUTC(row.Time), row.Kind, unlessZero(uint64(row.Sequence)), amount, balance, details)
	}
	table.Flush()
	fmt.Fprintf(out, "\nFrom %s to %s: %d promises honored, %d broken and %d pending.\n",
		inUTC(s.From), inUTC(s.To), promises[client.Honored], promises[client.Broken], promises[client.Pending])
	fmt.Fprintf(out, "Opening balance %s + received %s - paid out %s = closing balance %s ether.\n",
		inEther(s.Opening), inEther(credits), inEther(debits), inEther(s.Closing))
}

// inUTC formats a time, or returns nothing for the zero time.
func inUTC(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return t.UTC().Format("2006-01-02T15:04:05.000Z")
}

func unlessZero(n uint64) string {
	if n == 0 {
		return ""
	}
	return strconv.FormatUint(n, 10)
}
