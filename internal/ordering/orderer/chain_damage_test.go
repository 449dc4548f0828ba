package orderer_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const damagedChainHeight = 20

// startCheckpointedCluster returns an idle cluster whose first 10 records are below the checkpoint, and all records.
func startCheckpointedCluster(t *testing.T) (*cluster, []client.ChainRecord) {
	c := startCluster(t, 1)
	c.orderBlocks(damagedChainHeight)
	c.RunFor(2 * time.Second)
	return c, c.listRecords()
}

type errorLogger struct{ pebble.Logger }

func (errorLogger) Infof(string, ...any) {}

// restartWithoutKey removes a key from the chain database, as a damaged MANIFEST does with the keys of a table.
func (c *cluster) restartWithoutKey(host *machine, prefix byte, values ...uint64) {
	c.cutPower(host)
	key, err := binary.Append([]byte{prefix}, binary.BigEndian, values)
	c.requireNoError(err)
	database, err := pebble.Open(dataDirectory+"/current/chain", &pebble.Options{
		FS: host.disk.Mount(c.NewProcess()), DisableAutomaticCompactions: true, DisableTableStats: true, Logger: errorLogger{pebble.DefaultLogger},
	})
	c.requireNoError(err)
	c.requireNoError(database.Delete(key, pebble.Sync))
	c.requireNoError(database.Close())
	c.startMachines(host)
	c.waitForConvergence()
}

func (c *cluster) requireShardEntries(from block.Number) {
	c.t.Helper()
	entries, err := waitForResult(c, func(done func([]block.Entry, error)) { c.nodes[0].client.ListShardEntries(0, from, 100, done) })
	if expected := damagedChainHeight + 1 - int(from); err != nil || len(entries) != expected {
		c.t.Errorf("there are %d entries from block %d with error %v, expected %d", len(entries), from, err, expected)
	}
}

func TestOrdererWithAGapInItsChainAnswersRightlyAndRepairsIt(t *testing.T) {
	t.Parallel()
	c, records := startCheckpointedCluster(t)
	host := c.orderers[0]
	allowOnlyHost := func(from wire.Peer, to string, message proto.Message) bool {
		query, isQuery := message.(*wire.ChainQuery)
		if isQuery && from.Role == wire.RoleNode && to != host.name {
			c.nodes[0].client.HandleMessage(wire.Peer{Name: to, Role: wire.RoleOrderer}, &wire.ChainReply{RequestId: query.GetRequestId(), Error: "busy"})
			return false
		}
		return true
	}
	for _, missing := range []uint64{5, 6} {
		c.restartWithoutKey(host, 'r', missing)
		c.network.Filter = allowOnlyHost
		height, err := waitForResult(c, func(done func(block.Height, error)) { c.nodes[0].client.FindHeight(records[4].Entry.Timestamp, done) })
		if err != nil || height != 5 {
			t.Errorf("without record %d, FindHeight returned %d and error %v, expected 5", missing, height, err)
		}
	}
	c.restartWithoutKey(host, 's', 0, 3)
	c.requireShardEntries(1)
	c.restartWithoutKey(host, 'r', 4)
	c.requireStoredChain(host)
	if hasQuarantinedData(host) {
		t.Error("the intact records were moved aside")
	}
}

func TestNodeAsksAnotherOrdererAfterAShortPage(t *testing.T) {
	t.Parallel()
	c, _ := startCheckpointedCluster(t)
	for _, recordCount := range []int{0, 3} {
		var shortenedIDs []uint64
		c.network.Filter = func(from wire.Peer, _ string, message proto.Message) bool {
			reply, _ := message.(*wire.ChainReply)
			if len(reply.GetRecords()) == 0 || slices.Contains(shortenedIDs, reply.GetRequestId()) {
				return true
			}
			shortenedIDs = append(shortenedIDs, reply.GetRequestId())
			c.nodes[0].client.HandleMessage(from, &wire.ChainReply{RequestId: reply.GetRequestId(), Records: reply.GetRecords()[:recordCount]})
			return false
		}
		if count := len(c.listRecords()); count != damagedChainHeight {
			t.Errorf("there are %d records, expected %d", count, damagedChainHeight)
		}
		c.requireShardEntries(2)
	}
}

func TestScrubRepairsADifferentGapOnEachOrderer(t *testing.T) {
	t.Parallel()
	c, _ := startCheckpointedCluster(t)
	for index, host := range c.orderers {
		c.restartWithoutKey(host, 'r', uint64(index+2))
	}
	c.RunFor(30 * time.Second)
	for _, host := range c.orderers {
		c.requireDurableRecords(host, damagedChainHeight)
	}
}

func TestOnlyALastingReadErrorDiscardsAnOrderersData(t *testing.T) {
	t.Parallel()
	c, _ := startCheckpointedCluster(t)
	// A restart empties the block caches.
	c.cutPower(c.orderers...)
	c.startMachines(c.orderers...)
	c.waitForConvergence()
	for _, readError := range []error{syscall.EMFILE, syscall.EIO} {
		for _, host := range c.orderers {
			host.readError = readError
		}
		_, err := waitForResult(c, func(done func([]client.ChainRecord, error)) { c.nodes[0].client.ListEntries(1, 1, true, done) })
		if !errors.Is(err, client.ErrUnavailable) || slices.ContainsFunc(c.orderers, hasQuarantinedData) {
			t.Fatalf("with %v on every orderer the error is %v, expected ErrUnavailable and no data in \"damaged\"", readError, err)
		}
	}
	for _, host := range c.orderers[1:] {
		host.readError = nil
	}
	damaged := c.orderers[0]
	if !c.RunUntil(time.Minute, func() bool { return damaged.orderer.Status().GetRole() == "recovering" }) || !hasQuarantinedData(damaged) {
		t.Fatal("the scrub did not move the unreadable data aside")
	}
	damaged.readError = nil
	c.requireStoredChain(damaged)
}

// flipRecordBit damages record in a table of the orderer's chain.
func (c *cluster) flipRecordBit(host *machine, record client.ChainRecord) {
	fs := host.disk.Mount(c.NewProcess())
	for _, path := range host.disk.ListFiles() {
		content, err := disk.ReadFrom(fs, path, 0)
		c.requireNoError(err)
		if offset := bytes.Index(content, record.Entry.ChainHash[:]); offset >= 0 && strings.Contains(path, "chain") && strings.HasSuffix(path, ".sst") {
			file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			c.requireNoError(err)
			_, err = file.WriteAt([]byte{content[offset] ^ 1}, int64(offset))
			c.requireNoError(errors.Join(err, file.Sync(), file.Close()))
			return
		}
	}
	c.t.Fatalf("no table of %s has height %d", host.name, record.Entry.Height)
}

func TestOrderersRepairADifferentDamagedRecordOnEach(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.orderBlocks(90)
	c.RunFor(2 * time.Second)
	records := c.listRecords()
	// A restart moves the records to a table.
	c.cutPower(c.orderers...)
	c.startMachines(c.orderers...)
	c.waitForConvergence()
	for index, host := range c.orderers {
		c.flipRecordBit(host, records[3+15*index])
	}
	c.nodes[0].client.ListEntries(1, len(records), true, func([]client.ChainRecord, error) {})
	c.RunFor(10 * time.Second)
	for _, host := range c.orderers {
		c.requireStoredChain(host)
		if hasQuarantinedData(host) {
			t.Errorf("%s has kept damaged data after its repair, or has discarded its log", host.name)
		}
	}
}

// restartDuringReadErrors returns a cluster at height 2 whose orderers have all started while their tables were unreadable.
func restartDuringReadErrors(t *testing.T) *cluster {
	c := startCluster(t, 1)
	c.orderBlocks(2)
	// The first restart moves the log to a table.
	for _, readError := range []error{nil, syscall.EIO, syscall.EIO} {
		c.cutPower(c.orderers...)
		for _, host := range c.orderers {
			host.readError = readError
		}
		c.startMachines(c.orderers...)
		c.RunFor(3 * time.Second)
	}
	for _, host := range c.orderers {
		host.readError = nil
	}
	return c
}

func TestOrderersThatAllStartDuringReadErrorsResume(t *testing.T) {
	t.Parallel()
	c := restartDuringReadErrors(t)
	c.cutPower(c.orderers...)
	c.startMachines(c.orderers...)
	c.orderBlocks(1)
	if c.exposedHeight != 3 {
		t.Errorf("height is %d, expected 3", c.exposedHeight)
	}
	for _, host := range c.orderers {
		c.requireStoredChain(host)
		if hasQuarantinedData(host) {
			t.Errorf("%s still has data in \"damaged\"", host.name)
		}
	}
}

func TestOrderersThatAllStartDuringReadErrorsResumeWithoutARestart(t *testing.T) {
	t.Parallel()
	c := restartDuringReadErrors(t)
	c.requireNoError(c.proposeBlockWithRetries())
	if c.exposedHeight != 3 {
		t.Errorf("height is %d, expected 3", c.exposedHeight)
	}
	for _, host := range c.orderers {
		c.requireStoredChain(host)
	}
}

func TestTwoShortReadOutagesAreNoDamage(t *testing.T) {
	t.Parallel()
	c, _ := startCheckpointedCluster(t)
	c.orderBlocks(40)
	c.RunFor(2 * time.Second)
	host := c.orderers[0]
	c.restartWithDisk(host, host.disk.Clone())
	c.waitForConvergence()
	// The heights are in different blocks of the table, so neither is cached.
	for _, height := range []uint64{1, 30} {
		host.readError = syscall.EIO
		host.orderer.HandleMessage(wire.Peer{Name: "node-1", Role: wire.RoleNode}, &wire.ChainQuery{From: height, MaxHeight: height, Limit: 1})
		c.AfterFunc(time.Second, func() { host.readError = nil })
		if c.RunUntil(7*time.Second, func() bool { return host.orderer.Status().GetRole() == "recovering" }) {
			t.Fatalf("%s has moved its chain aside after a short error at height %d", host.name, height)
		}
	}
}

func TestOrderersOutlastALongReadOutage(t *testing.T) {
	t.Parallel()
	for _, affectedCount := range []int{1, 5} {
		c := startCluster(t, 1)
		c.orderBlocks(40)
		// A restart moves the records to a table.
		c.cutPower(c.orderers...)
		c.startMachines(c.orderers...)
		c.waitForConvergence()
		for _, host := range c.orderers[:affectedCount] {
			host.readError, host.isDiskUnreadable = syscall.EIO, true
			host.orderer.HandleMessage(wire.Peer{Name: "node-1", Role: wire.RoleNode}, &wire.ChainQuery{From: 1, MaxHeight: 40, Limit: 40})
		}
		c.RunFor(20 * time.Second)
		if !hasQuarantinedData(c.orderers[0]) {
			t.Fatalf("the outage has not made %s move its data aside", c.orderers[0].name)
		}
		for _, host := range c.orderers {
			host.readError = nil
		}
		c.RunFor(10 * time.Second)
		c.requireNoError(c.proposeBlockWithRetries())
		if c.exposedHeight != 41 {
			t.Errorf("after an outage of %d orderers the height is %d, expected 41", affectedCount, c.exposedHeight)
		}
		c.RunFor(10 * time.Second)
		for _, host := range c.orderers {
			c.requireStoredChain(host)
		}
	}
}
