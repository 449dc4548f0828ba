package main

import (
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/fakeledger"
)

func TestMissingLedgerTimeIsNotTheYear1970(t *testing.T) {
	ledger, err := client.New(fakeledger.Start(t, fakeledger.Hooks{}).Config, client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer ledger.Close()
	if now, err := readLedgerTime(t.Context(), ledger); err == nil || !strings.Contains(err.Error(), "earlier release") {
		t.Errorf("readLedgerTime returned %v and error %v, expected an error that names the earlier release", now, err)
	}
}
