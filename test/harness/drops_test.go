package harness

import (
	"testing"

	"github.com/pollard-pay/pollard/test/history"
)

func TestOnlyADeposalAfterATimeoutExplainsDrops(t *testing.T) {
	const (
		timeout    = `time=2027-01-08T15:00:10.000Z level=WARN msg="a peer's heartbeats timed out" peer=node-1 timeout=125ms` + "\n"
		oldTimeout = `time=2027-01-08T15:00:01.000Z level=WARN msg="a peer's heartbeats timed out" peer=node-1 timeout=125ms` + "\n"
		deposal    = `time=2027-01-08T15:00:10.300Z level=WARN msg="deposed without a handover" shard=1 epoch=2 next_leader=node-2` + "\n"
		laterEpoch = `time=2027-01-08T15:00:10.300Z level=WARN msg="deposed without a handover" shard=1 epoch=21 next_leader=node-2` + "\n"
	)
	for logs, expected := range map[string]bool{
		timeout + deposal: true, timeout: false, deposal: false, oldTimeout + deposal: false, timeout + laterEpoch: false,
	} {
		if actual := isDeposedAfterTimeout(logs, history.ShardEpoch{Shard: 1, Epoch: 2}); actual != expected {
			t.Errorf("got %t, expected %t for\n%s", actual, expected, logs)
		}
	}
}
