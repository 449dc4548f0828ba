package daemon

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/pollard-pay/pollard/internal/cluster/datadir"
)

// savedReplacement is an orderer that was reached at another address than the chain has for it.
type savedReplacement struct {
	Address   string    `json:"address"`
	NotBefore time.Time `json:"not_before"`
}

// loadReplacements makes an orderer keep ignoring the predecessors of its peers after a restart, until the chain revokes them.
func (d *daemon) loadReplacements() {
	for index, peer := range d.chainConfig.Load().GetOrderers() {
		path := filepath.Join(d.DataDirectory, fmt.Sprintf("replacement-%d.json", index+1))
		var saved savedReplacement
		content, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(content, &saved)
		}
		if err == nil && saved.Address != peer.GetAddress() {
			d.transport.SetReplacement(peer.GetName(), saved.Address, saved.NotBefore)
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			d.Logger.Warn("cannot read which process has replaced an orderer", "peer", peer.GetName(), "path", path, "error", err)
		}
		d.transport.WatchReplacement(peer.GetName(), func(address string, notBefore time.Time) error {
			if err := d.data.CheckPresent(); err != nil {
				return err
			}
			return datadir.WriteJSON(path, savedReplacement{address, notBefore})
		})
	}
}
