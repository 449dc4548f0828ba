// Command noise is the second token of scripts/noisy-neighbor. It puts one load on every endpoint of a test cluster,
// ignores retry hints, and prints how its calls ended.
//
// It uses the accounts with an odd index in their shard, so it can run beside
// `pollard bench --partition 0 --partition-count 2`.
package main

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"flag"
	"fmt"
	"log"
	"maps"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/gateway/admin"
)

const (
	callersPerConnection = 16
	// receiveWindowBytes is small, so that ten thousand unread streams fit into this process.
	receiveWindowBytes = 256 << 10
)

// noise is the state of one load.
type noise struct {
	config  client.Config
	ledger  *client.Client
	routing *pollardv1.GetRoutingResponse
	start   time.Time

	batchTemplate []byte
	batchCount    atomic.Uint32

	mutex    sync.Mutex
	outcomes map[string]int
}

func main() {
	configPath := flag.String("client-config", os.Getenv("POLLARD_CLIENT_CONFIG"), "client.json with an admin token")
	name := flag.String("load", "", fmt.Sprint("one of ", slices.Sorted(maps.Keys(loads))))
	scale := flag.Int("scale", 1, "multiple of the load's size")
	startAt := flag.Int64("start-at", time.Now().Unix(), "Unix time at which the load starts, after its preparation")
	duration := flag.Duration("duration", 10*time.Second, "length of the load")
	flag.Parse()
	selected, exists := loads[*name]
	if !exists {
		flag.Usage()
		os.Exit(2)
	}
	n, err := connectWithNewToken(*configPath)
	if err != nil {
		log.Fatal(err)
	}
	n.start, n.batchTemplate = time.Unix(*startAt, 0), n.encodeBatchTemplate()
	if selected.prepare != nil {
		if err := selected.prepare(n, *scale); err != nil {
			log.Fatal(err)
		}
	}
	if late := time.Since(n.start); late > time.Second && selected.prepare != nil {
		log.Fatalf("the preparation ended %s after --start-at", late)
	}
	time.Sleep(time.Until(n.start))
	ctx, cancel := context.WithTimeout(context.Background(), *duration)
	defer cancel()
	n.runCallers(ctx, selected, *scale)
	<-ctx.Done()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	fmt.Println(n.outcomes)
}

func connectWithNewToken(configPath string) (*noise, error) {
	config, err := client.LoadConfig(configPath)
	if err != nil {
		return nil, err
	}
	operator, err := client.New(config, client.Options{})
	if err != nil {
		return nil, err
	}
	defer operator.Close()
	n := &noise{config: config, outcomes: map[string]int{}}
	if err := operator.Call(context.Background(), func(ctx context.Context, connection *connect.Client) error {
		return admin.CallAtConfigVersion(ctx, func(ctx context.Context) error {
			created, err := pollardv1connect.NewAdminServiceClient(connection).CreateToken(ctx, &pollardv1.CreateTokenRequest{
				Token: &pollardv1.Token{Name: "noise-" + rand.Text(), Scopes: []string{"read", "transfer"}, AllPayers: true},
			})
			n.config.Token = created.GetSecret()
			return err
		})
	}); err != nil {
		return nil, err
	}
	if n.ledger, err = client.New(n.config, client.Options{Timeout: 5 * time.Minute}); err != nil {
		return nil, err
	}
	n.routing, err = n.ledger.GetRouting(context.Background())
	return n, err
}

func (n *noise) runCallers(ctx context.Context, selected load, scale int) {
	var current caller
	for index := range selected.callerCount * scale {
		if endpoints := n.routing.GetEndpoints(); index%min(callersPerConnection, max(selected.callerCount/len(endpoints), 1)) == 0 {
			current = caller{noise: n, transport: n.newTransport(), endpoint: endpoints[current.number%len(endpoints)], number: current.number + 1}
		}
		go func(c caller) {
			for ctx.Err() == nil {
				n.recordOutcome(ctx, selected.call(ctx, c))
			}
		}(current)
	}
}

func (n *noise) recordOutcome(ctx context.Context, outcome string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if ctx.Err() == nil {
		n.outcomes[outcome]++
	}
}

func (n *noise) newTransport() *http.Transport {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(n.config.CACertificate))
	transport := &http.Transport{
		Protocols: new(http.Protocols), TLSClientConfig: &tls.Config{RootCAs: roots}, MaxConnsPerHost: 1,
		HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: receiveWindowBytes},
	}
	transport.Protocols.SetHTTP2(true)
	transport.Protocols.SetUnencryptedHTTP2(true)
	return transport
}
