//go:build !pebbleindex

package store

import "github.com/pollard-pay/pollard/internal/store/index"

type indexTree = index.Tree

var openIndexTree, isCompacting = index.Open, func(*indexTree) bool { return false }
