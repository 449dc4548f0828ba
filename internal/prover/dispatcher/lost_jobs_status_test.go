package dispatcher

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/test/knownbug"
)

// GetStatus learns of a prover's jobs only through the exported fields of ProverStatus.
func TestStatusNamesAProverThatReceivesNoJobs(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{shardCount: 1, proverCount: 2, workerCount: 1})
	encodeProvers := func() string {
		encoded, err := json.Marshal(c.dispatchers[0].Status().Provers)
		if err != nil {
			t.Fatal(err)
		}
		return string(encoded)
	}
	c.runLoad(time.Second)
	healthy := encodeProvers()
	c.dropJobs(func(string) bool { return true })
	c.runLoad(12 * time.Second)
	var err error
	if encodeProvers() == healthy {
		err = fmt.Errorf("the provers have the same status as before the fault: %s", healthy)
	}
	knownbug.ExpectFailure(t, "same status as before the fault", err)
}
