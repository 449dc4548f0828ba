package loadgen

import (
	"fmt"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
)

// readStatement reads the newest page of one party of a recent transfer. reads has one element.
func (r *reader) readStatement(reads []read) {
	request := &pollardv1.ListEntriesRequest{Account: reads[0].account, Descending: true, Limit: r.statementLimit}
	r.caller.readEntries(request, func(page *pollardv1.ListEntriesResponse, err error) {
		var fault error
		if err == nil {
			fault = checkStatement(page, &reads[0], r.statementLimit)
		}
		r.recordAnswers(err, reads, &r.recorder.StatementLatency, func(int) bool {
			entries := page.GetEntries()
			if fault != nil {
				r.recorder.reportWrong("the statement of account %d at height %d: %v", reads[0].account, page.GetHeight(), fault)
			} else if len(entries) > 0 {
				r.recorder.checkBalanceRead(&client.Account{ID: reads[0].account, Height: page.GetHeight(), Balance: entries[0].GetBalance()}, &reads[0].expected)
			}
			if reads[0].offset >= r.recorder.Warmup {
				r.recorder.StatementEntryCount += int64(len(entries))
			}
			return true
		})
	})
}

func getNetBalance(entry *pollardv1.Entry) int64 {
	return int64(entry.GetBalance()) - int64(entry.GetOverdrawn())
}

// checkStatement verifies that a descending page has no gap, and that it shows the read's transfer if it reaches back that far.
func checkStatement(page *pollardv1.ListEntriesResponse, subject *read, limit uint32) error {
	entries, id := page.GetEntries(), subject.key.ID.String()
	if len(entries) > int(limit) || page.GetHeight() < subject.expected.height {
		return fmt.Errorf("it has %d entries, expected at most %d and a height of at least %d", len(entries), limit, subject.expected.height)
	}
	oldestHeight, hasSubject := page.GetHeight(), false
	for index, entry := range entries {
		if entry.GetHeight() > oldestHeight || entry.GetTime() == nil {
			return fmt.Errorf("entry %d has height %d and time %v, expected a time and at most height %d", index, entry.GetHeight(), entry.GetTime(), oldestHeight)
		}
		oldestHeight = entry.GetHeight()
		if index > 0 && getNetBalance(entries[index-1])-entries[index-1].GetAmount() != getNetBalance(entry) {
			return fmt.Errorf("entry %d has balance %d, which the next one, of amount %d, does not turn into %d",
				index, getNetBalance(entry), entries[index-1].GetAmount(), getNetBalance(entries[index-1]))
		}
		if entry.GetId() == id {
			if err := checkEntry(entry, subject); err != nil {
				return err
			}
			hasSubject = true
		}
	}
	if !hasSubject && subject.kind != client.KindHold && (page.GetNextPageToken() == "" || oldestHeight < subject.height) {
		return fmt.Errorf("it lacks transfer %s of height %d", id, subject.height)
	}
	return nil
}

func checkEntry(entry *pollardv1.Entry, subject *read) error {
	amount, counterparty := int64(subject.amount), subject.key.From
	if subject.account == subject.key.From {
		amount, counterparty = -amount, subject.to
	}
	isDebitOfSplit := subject.kind == client.KindSplit && amount < 0
	if entry.GetHeight() != subject.height || entry.GetFrom() != subject.key.From || entry.GetKind() != subject.kind ||
		!isDebitOfSplit && (entry.GetAmount() != amount || entry.GetCounterparty() != counterparty) {
		return fmt.Errorf("it has the entry {%v}, expected %s at height %d with amount %d and counterparty %d", entry, subject.kind, subject.height, amount, counterparty)
	}
	return nil
}
