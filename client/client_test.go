package client_test

import (
	"encoding/pem"
	"io"
	"log"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/fakeledger"
)

func TestConfigErrorsNameTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"\n":                            "the file is empty",
		`{"endpoint": []}`:              `unknown field "endpoint"`,
		"\ufeff" + `{"token": "t"}`:     "endpoints is empty",
		`{"token": "t"} {"token": "u"}`: "further text after",
		`{"token": "t", "Token": "u"}`:  `duplicate field "token"`,
		`{"endpoints": ["http://127.0.0.1:99999"], "token": "t"}`:     `endpoint "http://127.0.0.1:99999" is not`,
		"{\n\"token\": \"t\",\n}\n":                                   "line 3: invalid character",
		`{"endpoints": []}`:                                           "token is empty",
		`{"endpoints": ["node-1"], "token": "t"}`:                     `endpoint "node-1" is not`,
		`{"endpoints": [], "token": "t", "ca_certificate": "ca.pem"}`: "ca_certificate is not",
	} {
		path := filepath.Join(t.TempDir(), "client.json")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := client.Open(path); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: got %v, expected %q", text, err, expected)
		}
	}
}

func TestWrongTokenFailsEveryCall(t *testing.T) {
	config := fakeledger.Start(t, fakeledger.Hooks{}).Config
	config.Token = "wrong"
	ledger := openClient(t, config, client.Options{})
	_, transferError := ledger.Transfer(t.Context(), payment)
	_, readError := ledger.GetAccount(t.Context(), 1)
	for _, err := range []error{transferError, readError} {
		if connect.CodeOf(err) != connect.CodeUnauthenticated {
			t.Errorf("got %v, expected unauthenticated", err)
		}
	}
}

func TestHTTPSNeedsTheCACertificate(t *testing.T) {
	cluster := fakeledger.Start(t, fakeledger.Hooks{})
	server := httptest.NewUnstartedServer(cluster.Nodes[0].NewHandler())
	server.EnableHTTP2, server.Config.ErrorLog = true, log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	config, options := client.Config{Endpoints: []string{server.URL}, Token: cluster.Config.Token}, client.Options{DisableDiscovery: true}
	if _, err := openClient(t, config, options).Transfer(t.Context(), payment); err == nil || !strings.Contains(err.Error(), "certificate") {
		t.Errorf("got %v, expected a certificate error", err)
	}
	config.CACertificate = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	if _, err := openClient(t, config, options).Transfer(t.Context(), payment); err != nil {
		t.Error(err)
	}
}

func TestUnknownAccountFailsOnlyItsOwnRead(t *testing.T) {
	ledger := openClient(t, fakeledger.Start(t, fakeledger.Hooks{}).Config, client.Options{})
	if _, err := ledger.GetRouting(t.Context()); err != nil {
		t.Fatal(err)
	}
	var readers sync.WaitGroup
	for id := uint64(fakeledger.AccountCount - 500); id < fakeledger.AccountCount+20; id++ {
		readers.Go(func() {
			account, err := ledger.GetAccount(t.Context(), id)
			if exists := id <= fakeledger.AccountCount; exists && (err != nil || account.ID != id) ||
				!exists && connect.CodeOf(err) != connect.CodeNotFound {
				t.Errorf("account %d: got %+v, %v", id, account, err)
			}
		})
	}
	readers.Wait()
}

func TestLookupPassesEpochAndRaisesMinimumHeight(t *testing.T) {
	script := answers{accepted, unknown, final}
	cluster := fakeledger.Start(t, fakeledger.Hooks{
		Submit: func(*fakeledger.Cluster, int, *pollardv1.Transfer) answers { return answers{accepted, nil} },
		Lookup: func(key *pollardv1.TransferKey, _ *pollardv1.Receipt) (next *pollardv1.Receipt) {
			if key.Epoch != accepted.Epoch {
				t.Errorf("the lookup has epoch %d, expected %d", key.Epoch, accepted.Epoch)
			}
			next, script = script[0], script[min(1, len(script)-1):]
			return next
		},
	})
	ledger := openClient(t, cluster.Config, client.Options{})
	receipts, err := ledger.CreateTransfers(t.Context(), []client.Transfer{payment}, client.SubmitOptions{WaitAccepted: true})
	if err != nil {
		t.Fatal(err)
	}
	if receipt, err := ledger.WaitForOutcome(t.Context(), receipts[0].Key()); err != nil || receipt.Status != client.StatusFinal {
		t.Errorf("got %s, %v, expected a final receipt", receipt, err)
	}
	if accounts, err := ledger.GetRecentAccounts(t.Context(), 2); err != nil || accounts[0].Height != final.Height {
		t.Errorf("got %+v, %v, expected a read at height %d", accounts, err, final.Height)
	}
}

func TestOversizedReadIsNotRetried(t *testing.T) {
	ledger := openClient(t, fakeledger.Start(t, fakeledger.Hooks{}).Config, client.Options{})
	_, lookupError := ledger.GetTransfers(t.Context(), make([]client.Key, 16*client.MaxBatchSize)...)
	_, readError := ledger.GetAccounts(t.Context(), make([]uint64, client.MaxBatchSize+1)...)
	for _, err := range []error{lookupError, readError} {
		if connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), "above the limit of 8192") {
			t.Errorf("got %v, expected an error that names the limit", err)
		}
	}
}
