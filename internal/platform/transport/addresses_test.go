package transport

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestPeerIsReachedAfterItsConfiguredAddressFails(t *testing.T) {
	for _, isSuggested := range []bool{false, true} {
		authority := newAuthority(t)
		start := func(name string) *endpoint {
			return startEndpoint(t, endpointOptions{name: name, issuer: authority, trusted: authority})
		}
		sender, old, replacement := start("node-1"), start("node-2"), start("node-2")
		sender.SetAddress("node-2", old.options.AdvertiseAddress)
		if isSuggested {
			sender.SuggestAddress("node-2", replacement.options.AdvertiseAddress)
		} else {
			replacement.SetAddress("node-1", sender.options.AdvertiseAddress)
			sendUntilDelivered(t, replacement, sender, &wire.ReportRequest{Id: 1})
		}
		sendUntilDelivered(t, sender, old, &wire.ReportRequest{Id: 2})
		old.Close()
		sendUntilDelivered(t, sender, replacement, &wire.ReportRequest{Id: 3})
		if addresses := sender.ListAddresses("node-2"); !slices.Contains(addresses, replacement.options.AdvertiseAddress) {
			t.Errorf("addresses are %s, expected also %s", addresses, replacement.options.AdvertiseAddress)
		}
	}
}

func TestReplacementExcludesItsPredecessor(t *testing.T) {
	var addresses addressList
	addresses.setConfigured("old")
	earlier, later := time.Unix(1, 0), time.Unix(2, 0)
	if err := addresses.noteSuccess("new", later); err != nil {
		t.Fatal(err)
	}
	if addresses.noteSuccess("old", earlier) == nil || addresses.checkReplaced("old", earlier) == nil {
		t.Error("the predecessor was admitted")
	}
	if err := addresses.checkReplaced("new", earlier); err != nil {
		t.Errorf("a connection from before a renewal was refused: %v", err)
	}
}

func TestSuggestedAddressesAreLimited(t *testing.T) {
	var addresses addressList
	addresses.setConfigured("configured")
	for index := range 100 {
		addresses.addSuggested(fmt.Sprint(index))
	}
	for range maxSuggestedAddresses + 1 {
		addresses.noteFailure(addresses.getNext())
	}
	if next := addresses.getNext(); next != "configured" {
		t.Errorf("next address is %s, expected the configured one again", next)
	}
}
