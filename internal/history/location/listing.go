package location

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
)

// heightsPerDirectory is that of formatHeightPrefix.
const heightsPerDirectory = 1e6

// listedObject is an object whose name starts with a result of formatHeightPrefix.
type listedObject struct {
	name   string
	height block.Height
}

// heightLister finds the objects of one group, also those that no manifest lists. A writer that loses the race for a manifest
// leaves such objects, and they may be of another history.
type heightLister struct {
	objects objectstore.Store
	group   string
	// directory is the last one that was listed, and children its objects by height.
	directory string
	children  []listedObject
}

// listObjects returns the objects of the heights from first to last, by height.
func (l *heightLister) listObjects(ctx context.Context, first, last block.Height) (found []listedObject, _ error) {
	findHeight := func(height block.Height) int {
		index, _ := slices.BinarySearchFunc(l.children, height, func(child listedObject, height block.Height) int { return int(int64(child.height - height)) })
		return index
	}
	for millions := first / heightsPerDirectory; first <= last && millions <= last/heightsPerDirectory; millions++ {
		if err := l.loadDirectory(ctx, millions); err != nil {
			return nil, err
		}
		found = append(found, l.children[findHeight(first):findHeight(last+1)]...)
	}
	return found, nil
}

func (l *heightLister) loadDirectory(ctx context.Context, millions block.Height) error {
	directory := fmt.Sprintf("%s/%06d", l.group, millions)
	if directory == l.directory {
		return nil
	}
	listing, err := l.objects.ListChildren(ctx, directory)
	if err != nil {
		return wrapReadError(l.objects, directory, err)
	}
	l.directory, l.children = directory, nil
	for _, name := range listing.ListNames() {
		digits, _, _ := strings.Cut(name, "-")
		if units, err := strconv.ParseUint(digits, 10, 32); err == nil && len(digits) == len("000000") {
			l.children = append(l.children, listedObject{name: path.Join(directory, name), height: millions*heightsPerDirectory + block.Height(units)})
		}
	}
	return nil
}
