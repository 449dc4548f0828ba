package backup

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
)

func TestVerificationReadsTheChainState(t *testing.T) {
	objects, ignoreProgress := objectstoretest.New("backup"), func(string, block.Height, block.Height) {}
	requireNoError(t, newFakeCluster(t, 1, 20).writeBackup(t, objects))
	head, err := location.Open(t.Context(), objects)
	requireNoError(t, err)
	requireNoError(t, VerifySnapshots(t.Context(), head, ignoreProgress))
	objects.DeleteObject(head.ChainState)
	requireErrorText(t, VerifySnapshots(t.Context(), head, ignoreProgress), head.ChainState)
}
