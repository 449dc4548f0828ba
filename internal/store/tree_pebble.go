//go:build pebbleindex

package store

import "github.com/pollard-pay/pollard/internal/store/index"

type indexTree = index.PebbleTree

var openIndexTree, isCompacting = index.OpenPebble, (*indexTree).IsCompacting
