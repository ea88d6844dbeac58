package main

// What can be done to one machine's data directory.

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// unmount gives a stopped node an empty data directory, and returns a function that puts its own back.
func (l *Lab) unmount(name string) (mount func()) {
	data := l.data(name)
	check(os.Rename(data, data+".volume"))
	check(os.Mkdir(data, 0o700))
	l.log("unmount the volume of", name)
	return func() {
		check(os.RemoveAll(data))
		check(os.Rename(data+".volume", data))
		l.log("mount the volume of", name)
	}
}

// checkpoints returns the files of a node's checkpoints.
func (l *Lab) checkpoints(name string) (paths []string) {
	filepath.WalkDir(filepath.Join(l.data(name), "checkpoints"), func(path string, entry fs.DirEntry, err error) error {
		if info, err := os.Stat(path); err == nil && !info.IsDir() && info.Size() > 0 && !strings.Contains(entry.Name(), "draft") {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func (l *Lab) flipABit(path string) {
	bytes := must(os.ReadFile(path))
	bytes[int(l.random.Float64()*float64(len(bytes)))] ^= 1 << l.random.IntN(8)
	check(os.WriteFile(path, bytes, 0o600))
	l.log("flip a bit of", path)
}

// copyDisk copies the data directory of a frozen node, and returns a function that puts the copy in its place.
func (l *Lab) copyDisk(name string) (putBack func()) {
	data := l.data(name)
	check(os.CopyFS(data+".copy", os.DirFS(data)))
	l.log("copy the disk of", name)
	return func() {
		check(os.RemoveAll(data))
		check(os.Rename(data+".copy", data))
		l.log("put back the copy of", name)
	}
}
