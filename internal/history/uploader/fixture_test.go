package uploader

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// remoteCluster is the Chain and the Shards of node-1 or node-2. Only node-3, which never runs, may read back.
type remoteCluster struct {
	Chain
	Shards
	source *locationtest.PeakChain
	loop   eventloop.Loop
	config *wire.Config
	view   atomic.Pointer[chain.View]
	// Each request takes roundTrip. The bodies also share one link of bytesPerSecond, which is busy until linkTime.
	roundTrip      time.Duration
	bytesPerSecond int
	linkTime       time.Time
	// checkRead, if not nil, can fail a read of bodies. height is that of the last one.
	checkRead func(height block.Height) error
}

func newRemoteCluster(source *locationtest.PeakChain, loop eventloop.Loop, objects objectstore.Store) *remoteCluster {
	c := &remoteCluster{source: source, loop: loop, config: proto.CloneOf(source.Config), roundTrip: 70 * time.Millisecond, bytesPerSecond: 500e6}
	c.config.History = &wire.HistoryConfig{Location: objects.String()}
	c.config.Nodes = []*wire.NodeConfig{{Name: "node-1", Address: "host-1:1"}, {Name: "node-2", Address: "host-1:2"}, {Name: "node-3", Address: "host-2:1"}}
	c.setHeight(0)
	return c
}

func (c *remoteCluster) startService(name string, objects objectstore.Store) *Service {
	service := New(Options{
		Name: name, Loop: c.loop, Chain: c, Shards: c, Metrics: prometheus.NewRegistry(), Origin: location.OriginSource{Genesis: c.source.Genesis},
		Reader: location.NewReader(func(string) (objectstore.Store, error) { return objects, nil }, location.DefaultCacheBytes),
	})
	service.SetConfig(c.config)
	return service
}

// setHeight makes the blocks up to height final.
func (c *remoteCluster) setHeight(height int) {
	view := chain.NewView(c.source.Genesis)
	view.Config, view.Height = c.config, block.Height(height)
	if height > 0 {
		view.ChainHash, view.Timestamp = c.source.Entries[height-1].ChainHash, c.source.Entries[height-1].Timestamp
	}
	c.view.Store(view)
}

func (c *remoteCluster) View() *chain.View { return c.view.Load() }

func (c *remoteCluster) LedgerTime() block.Timestamp { return c.View().Timestamp }

func (c *remoteCluster) ReadIndex(done func(block.Height, error)) {
	c.loop.AfterFunc(c.roundTrip, func() { done(c.View().Height, nil) })
}

func (c *remoteCluster) ListEntries(from block.Height, limit int, _ bool, done func([]client.ChainRecord, error)) {
	var records []client.ChainRecord
	for height := from; height <= c.View().Height && len(records) < limit; height++ {
		record := client.ChainRecord{Entry: c.source.Entries[height-1], Proof: c.source.Raw[height-1].GetProof()}
		if height == 1 {
			record.Config = c.source.Config
		}
		records = append(records, record)
	}
	c.loop.AfterFunc(c.roundTrip, func() { done(records, nil) })
}

func (c *remoteCluster) ReadBodies(shard block.ShardID, height block.Height, query *wire.BodiesQuery, timeout time.Duration, done func([][]byte, error)) {
	var bodies [][]byte
	now := c.loop.Now()
	if c.linkTime.Before(now) {
		c.linkTime = now
	}
	for number := query.GetFirstNumber(); len(bodies) < int(query.GetCount()); number++ {
		body := c.source.Raw[(number-1)*uint64(c.source.Genesis.GetShardCount())+uint64(shard)].GetBody()
		bodies, c.linkTime = append(bodies, body), c.linkTime.Add(time.Duration(len(body))*time.Second/time.Duration(c.bytesPerSecond))
	}
	var err error
	delay := c.linkTime.Sub(now) + c.roundTrip
	if delay > timeout {
		delay, err = timeout, client.ErrUnavailable
	} else if c.checkRead != nil {
		err = c.checkRead(height)
	}
	c.loop.AfterFunc(delay, func() { done(bodies, err) })
}
