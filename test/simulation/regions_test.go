package simulation

import (
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/internal/shard/reads"
)

// regionalCallers pay through the entry node of a zonedCluster, and read a balance through it every 2 ms.
type regionalCallers struct {
	*zonedCluster
	t           *testing.T
	slowestRead time.Duration
}

func (c *regionalCallers) readBalances() {
	if c.areClientsStopped {
		return
	}
	startTime, account := c.Now(), c.generator.drawAccount()
	c.entry.reader.ReadAccounts([]block.AccountID{account}, reads.Height{IsCurrent: true}, query.Options{Timeout: reads.MaxTimeout},
		func(_ []query.AccountResult, _ block.Height, err error) {
			c.slowestRead = max(c.slowestRead, c.Now()-startTime)
			if err != nil {
				c.failf("the read of account %d: %v", account, err)
			}
		})
	c.AfterFunc(2*time.Millisecond, c.readBalances)
}

// moveCallers waits until the calls through the previous entry have ended.
func (c *regionalCallers) moveCallers(zone string) {
	c.entry = c.nodes[2*int(zone[0]-'a')]
	c.runFor(time.Second)
}

func (c *regionalCallers) requireLatencies(phase string, duration, paymentBound, readBound time.Duration) {
	c.slowestRead = 0
	payment := c.measureSlowestPayment(duration)
	c.t.Logf("%s, callers in %s: the slowest payment took %v, and the slowest read %v", phase, c.zones[c.entry.name], payment, c.slowestRead)
	if payment > paymentBound || c.slowestRead > readBound {
		c.failf("%s: the slowest payment took %v and the slowest read %v, expected at most %v and %v", phase, payment, c.slowestRead, paymentBound, readBound)
	}
}

// countEpochs returns the sum of the shards' epochs.
func (c *regionalCallers) countEpochs() (count block.Epoch) {
	for _, shard := range c.entry.node.Ordering().View().Shards {
		count += shard.Epoch
	}
	return count
}

func runRegionalCallers(t *testing.T, script func(*regionalCallers)) {
	t.Parallel()
	c := &regionalCallers{zonedCluster: newZonedCluster(t, 6, 200*time.Millisecond, ""), t: t}
	if err := c.run(func() {
		c.runFor(12 * time.Second)
		c.entry = c.nodes[0]
		c.submitPayments()
		c.readBalances()
		script(c)
	}); err != nil {
		t.Fatal(err)
	}
}

// The bounds are on simulated time. journal/regions.md derives them.
const (
	// A payment waits for its block and for a proof that may take a fifth longer, and for the longest path: 35 ms to a
	// leader in c, 30 to the ordering leader, 30 for the commit and 15 back to b. The rest is for batches and disks.
	regionalPaymentBound = (250 + 240 + 110 + 30) * time.Millisecond
	// readMargin covers a read's wait for its batch and its round, and the disks.
	readMargin = 25 * time.Millisecond
)

func TestReadsTakeOneRoundTripFromEveryRegion(t *testing.T) {
	runRegionalCallers(t, func(c *regionalCallers) {
		epochCount := c.countEpochs()
		for index, roundTrip := range []time.Duration{regionRoundTrips["ab"], regionRoundTrips["ab"], regionRoundTrips["ac"]} {
			c.moveCallers("abc"[index : index+1])
			c.requireLatencies("without a fault", 2*time.Second, regionalPaymentBound, roundTrip+readMargin)
		}
		if actual := c.countEpochs(); actual != epochCount {
			c.failf("the sum of the epochs is %d, expected %d as before the load", actual, epochCount)
		}
	})
}

func TestEachRegionIsCutOffAndReturns(t *testing.T) {
	t.Parallel()
	for _, zones := range []string{"ab", "ac", "ba", "bc", "ca", "cb"} {
		lostZone, callerZone := zones[:1], zones[1:]
		t.Run(lostZone+" with callers in "+callerZone, func(t *testing.T) {
			runRegionalCallers(t, func(c *regionalCallers) {
				c.moveCallers(callerZone)
				epochCount := c.countEpochs()
				heal := c.isolateZone(lostZone)
				c.requireLatencies("after the cut", 2*time.Second, 1300*time.Millisecond, 700*time.Millisecond)
				// A commit may now take the longest round trip.
				paymentBound, readBound := regionalPaymentBound+regionRoundTrips["bc"], regionRoundTrips["bc"]+readMargin
				c.requireLatencies("with two regions", 2*time.Second, paymentBound, readBound)
				heal()
				if lostZone == "a" { // The ordering leadership may return, which takes four round trips.
					paymentBound, readBound = paymentBound+4*regionRoundTrips["ab"], readBound+4*regionRoundTrips["ab"]
				}
				c.requireLatencies("after the return", 10*time.Second, paymentBound, readBound)
				if actual, expected := c.countEpochs(), epochCount+2*block.Epoch(c.shardCount)/3; actual != expected {
					c.failf("the sum of the epochs is %d, expected %d: the lost region's shards move once and return once", actual, expected)
				}
			})
		})
	}
}
