package loadgen

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
)

func TestWrongStatementsAreDetected(t *testing.T) {
	type page = pollardv1.ListEntriesResponse
	subject := &read{
		finalTransfer: finalTransfer{key: client.Key{ID: client.NewID(), From: 1}, to: 2, amount: 30, height: 8},
		account:       1, expected: balanceExpectation{height: 9},
	}
	for name, test := range map[string]struct {
		change   func(*page)
		expected string
	}{
		"correct":             {func(*page) {}, ""},
		"short page":          {func(p *page) { p.Entries = p.Entries[:1] }, ""},
		"short last page":     {func(p *page) { p.Entries, p.NextPageToken = p.Entries[:1], "" }, "lacks transfer"},
		"stale":               {func(p *page) { p.Height = 8 }, "a height of at least 9"},
		"above the limit":     {func(p *page) { p.Entries = append(p.Entries, p.Entries[2]) }, "expected at most 3"},
		"gap":                 {func(p *page) { p.Entries = slices.Delete(p.Entries, 1, 2) }, "does not turn into"},
		"wrong order":         {func(p *page) { p.Entries[2].Height = 9 }, "at most height 8"},
		"no time":             {func(p *page) { p.Entries[0].Time = nil }, "expected a time"},
		"other ID":            {func(p *page) { p.Entries[1].Id = "" }, "lacks transfer"},
		"other counterparty":  {func(p *page) { p.Entries[1].Counterparty = 3 }, "counterparty 2"},
		"other entry heights": {func(p *page) { p.Entries[1].Height = 7 }, "at height 8"},
	} {
		now := timestamppb.Now()
		actual := &page{Height: 10, NextPageToken: "next", Entries: []*pollardv1.Entry{
			{Height: 9, Time: now, Amount: 5, Balance: 75},
			{Height: 8, Time: now, Amount: -30, Balance: 70, Id: subject.key.ID.String(), From: 1, Counterparty: 2},
			{Height: 4, Time: now, Amount: 1, Balance: 100},
		}}
		test.change(actual)
		if err := checkStatement(actual, subject, 3); (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: got error %v, expected %q", name, err, test.expected)
		}
	}
}
