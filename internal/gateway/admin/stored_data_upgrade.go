package admin

import (
	"context"
	"fmt"
)

// checkStoredData requires that the nodes can answer for what earlier releases have stored: the blocks that they archived, and
// the references that they keyed by bytes.
func (s *Service) checkStoredData(ctx context.Context, attempt *activation) error {
	history, archivedHeight := attempt.config.GetHistory(), attempt.config.GetArchivedHeight()
	isArchiveReadable := archivedHeight <= history.GetVerifiedHeight()
	if !isArchiveReadable && !attempt.request.GetWaiveArchive() {
		remedy := fmt.Sprintf("run 'pollard cluster set-history --location %s'", attempt.config.GetArchiveLocation())
		if history != nil {
			remedy = fmt.Sprintf("repeat the command once they have read %s back, which has reached height %d", history.GetLocation(), history.GetVerifiedHeight())
		}
		attempt.obstacles = append(attempt.obstacles, fmt.Sprintf(
			"the nodes cannot read the archived blocks up to height %d: %s, or pass --waive-archive to leave them unavailable", archivedHeight, remedy))
		return nil
	}
	if s.FindReferenceObstacle == nil {
		return nil
	}
	obstacle, err := s.FindReferenceObstacle(ctx)
	if obstacle != "" {
		attempt.obstacles = append(attempt.obstacles, obstacle)
	}
	if !isArchiveReadable {
		return nil // The check may need a waived block. Each call that depends on it then fails too.
	}
	return err
}
