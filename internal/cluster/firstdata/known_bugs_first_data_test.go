package firstdata

import (
	"cmp"
	"errors"
	"fmt"
	"testing"

	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// The orderer has stopped after its claim, so its volume has no data. With three such orderers the chain never starts.
func TestKnownBugInterruptedBootstrapResumesOnTheSameVolume(t *testing.T) {
	c := publishCluster(t)
	process, directory := c.FindProcess("orderer-1"), t.TempDir()
	interrupted := c.objects.Connect()
	interrupted.Hook = func(operation objectstoretest.Operation, _ string) error {
		if operation == objectstoretest.AfterWrite {
			return errors.New("injected failure")
		}
		return nil
	}
	_, err := BootstrapOrderer(t.Context(), process, directory, interrupted)
	requireError(t, err, "injected failure")
	if claims := c.objects.ListNames("seeds/" + c.ClusterID + "/claims/"); len(claims) != 1 {
		t.Fatalf("the claims are %v, expected one", claims)
	}
	isCreated, err := BootstrapOrderer(t.Context(), process, directory, c.objects)
	if !isCreated {
		err = cmp.Or(err, fmt.Errorf("%s gets no first data after its own claim", process.Name))
	}
	knownbug.ExpectFailure(t, "gets no first data after its own claim", err)
}
