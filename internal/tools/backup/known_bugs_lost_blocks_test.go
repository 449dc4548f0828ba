package backup

import (
	"errors"
	"testing"

	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/test/knownbug"
)

func TestKnownBugBackupWithDiscardedBlocksIsNotContinued(t *testing.T) {
	objects := objectstoretest.New("memory")
	requireNoError(t, newClusterWithLoss(t, testLoss{}).writeBackup(t, objects))
	var err error
	if newClusterWithLoss(t, testLoss{firstNumber: 4, planHash: 1}).writeBackup(t, objects) == nil {
		err = errors.New("the backup succeeds with the originals of blocks 4 to 6, expected a refusal")
	}
	knownbug.ExpectFailure(t, "succeeds with the originals", err)
}
