package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

const (
	memberCount        = 5
	leaderPollInterval = 200 * time.Millisecond
)

// cluster is a set of etcd processes and their data.
type cluster struct {
	directory  string
	clientURLs []string
	processes  []*exec.Cmd
}

func startCluster(binary, parent string) (*cluster, error) {
	urls, err := findFreeURLs(2 * memberCount)
	if err != nil {
		return nil, err
	}
	c := &cluster{clientURLs: urls[memberCount:]}
	if c.directory, err = os.MkdirTemp(parent, "etcdswap-"); err != nil {
		return nil, err
	}
	var members []string
	for index, peerURL := range urls[:memberCount] {
		members = append(members, fmt.Sprintf("member%d=%s", index, peerURL))
	}
	for index, member := range members {
		name, peerURL, _ := strings.Cut(member, "=")
		process := exec.Command(binary, "--name", name, "--data-dir", filepath.Join(c.directory, name),
			"--listen-client-urls", c.clientURLs[index], "--advertise-client-urls", c.clientURLs[index],
			"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL,
			"--initial-cluster", strings.Join(members, ","), "--quota-backend-bytes", "8000000000", "--log-level", "fatal")
		process.Stderr = os.Stderr
		if err := process.Start(); err != nil {
			return nil, errors.Join(err, c.stopMembers())
		}
		c.processes = append(c.processes, process)
	}
	return c, nil
}

func findFreeURLs(count int) (urls []string, err error) {
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		urls = append(urls, "http://"+listener.Addr().String())
	}
	return urls, nil
}

// connectToLeader waits for an election. A client of the leader saves etcd the forwarding of each transaction.
func (c *cluster) connectToLeader(ctx context.Context) (*clientv3.Client, error) {
	client, err := clientv3.New(clientv3.Config{Endpoints: c.clientURLs, Logger: zap.NewNop()})
	if err != nil {
		return nil, err
	}
	for ; ctx.Err() == nil; time.Sleep(leaderPollInterval) {
		for _, url := range c.clientURLs {
			if status, err := client.Status(ctx, url); err == nil && status.Leader == status.Header.MemberId {
				client.SetEndpoints(url)
				return client, nil
			}
		}
	}
	return nil, errors.Join(fmt.Errorf("wait for a leader: %w", ctx.Err()), client.Close())
}

// getCPUTime returns the user and system time of all members.
func (c *cluster) getCPUTime() (total time.Duration, err error) {
	for _, member := range c.processes {
		process, err := procfs.NewProc(member.Process.Pid)
		if err != nil {
			return 0, err
		}
		status, err := process.Stat()
		if err != nil {
			return 0, err
		}
		total += time.Duration(status.CPUTime() * float64(time.Second))
	}
	return total, nil
}

func (c *cluster) stopMembers() (err error) {
	for _, member := range c.processes {
		err = errors.Join(err, member.Process.Kill())
		_ = member.Wait() // It reports the signal.
	}
	return errors.Join(err, os.RemoveAll(c.directory))
}
