// Package homenet emulates homes on the Internet, at packet level, on one Linux machine.
//
// A home is two network namespaces: a host, and a router that runs the kernel's NAT. The router's
// external interface is a tun device. This process carries the packets between those devices, and applies
// each home's rates, queue, delay and loss. The process itself is the host of one more home, the client home.
//
// No namespace has an interface to the machine's real network. The package needs the programs
// ip, nft, nsenter and unshare, and either root or unprivileged user namespaces.
package homenet

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// maxHomeCount includes the client home.
const maxHomeCount = 2048

// Rule reports whether the packets from source to destination are dropped.
type Rule func(source, destination *Home) bool

// Network is safe for concurrent use. A process can have one at a time.
type Network struct {
	port      uint16
	createdAt time.Time
	homes     [maxHomeCount]atomic.Pointer[Home]
	isBlocked atomic.Pointer[Rule]
	isShaped  atomic.Bool
	isClosed  atomic.Bool
	failure   atomic.Pointer[error]
	tasks     sync.WaitGroup

	mutex      sync.Mutex
	homeCount  int
	forwarders []*forwarder
}

// New connects the process's namespace, which must be private, as the client home. port is the TCP
// port that Router.ForwardsPort forwards. Links apply only after SetShaping. The caller must call Close.
func New(client Spec, port uint16) (*Network, error) {
	if !IsIsolated() {
		return nil, errors.New("the home network needs a private network namespace: call EnterPrivateNamespace first")
	}
	network := &Network{port: port, createdAt: time.Now()}
	network.Block(func(_, _ *Home) bool { return false })
	if _, err := network.addHome(client, openCurrentNamespace); err != nil {
		network.Close()
		return nil, err
	}
	return network, nil
}

// AddHome creates a home, which lasts until Close.
func (n *Network) AddHome(spec Spec) (*Home, error) { return n.addHome(spec, createNamespace) }

func (n *Network) addHome(spec Spec, openHost func() (namespace, error)) (*Home, error) {
	home, err := n.allocateHome()
	if err != nil {
		return nil, err
	}
	if err = home.createDevices(spec, openHost); err == nil {
		err = n.attachHome(home)
	}
	if err != nil {
		home.close()
		return nil, fmt.Errorf("create home %d: %w", home.index, err)
	}
	return home, nil
}

func (n *Network) allocateHome() (*Home, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.homeCount == maxHomeCount {
		return nil, fmt.Errorf("a network has at most %d homes", maxHomeCount)
	}
	if n.homeCount%homesPerForwarder == 0 {
		poller, err := newPoller()
		if err != nil {
			return nil, err
		}
		started := &forwarder{network: n, poller: poller}
		n.forwarders = append(n.forwarders, started)
		n.tasks.Go(started.forwardPackets)
	}
	n.homeCount++
	return &Home{network: n, index: n.homeCount - 1, forwarder: n.forwarders[len(n.forwarders)-1]}, nil
}

func (n *Network) attachHome(home *Home) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := errors.Join(home.tunnel.setSegmentation(n.isShaped.Load()), home.forwarder.poller.addTunnel(home.tunnel, home.index)); err != nil {
		return err
	}
	n.homes[home.index].Store(home)
	return nil
}

// GetClientHome returns the home in which this process and its ordinary children run.
func (n *Network) GetClientHome() *Home { return n.homes[0].Load() }

func (n *Network) listHomes() (homes []*Home) {
	for index := range n.homes {
		if home := n.homes[index].Load(); home != nil {
			homes = append(homes, home)
		}
	}
	return homes
}

// SetShaping switches every Link on or off. While they are off, packets of up to 64 KiB
// pass at once, which loads an archive quickly. Routers and the Rule always apply.
func (n *Network) SetShaping(isShaped bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, home := range n.listHomes() {
		n.recordFailure(home.tunnel.setSegmentation(isShaped))
	}
	n.isShaped.Store(isShaped)
}

// Block replaces the Rule, which runs for every packet.
func (n *Network) Block(isBlocked Rule) { n.isBlocked.Store(&isBlocked) }

// GetLateShare returns the share of the packets that were delivered more than maxLateness after
// their time, because the machine was too busy. Latencies measured with a high share are too long.
func (n *Network) GetLateShare() float64 {
	var lateCount, deliveredCount uint64
	for _, home := range n.listHomes() {
		lateCount += home.latePacketCount.Load()
		deliveredCount += home.deliveredPacketCount.Load()
	}
	return float64(lateCount) / float64(max(deliveredCount, 1))
}

// GetFailure returns the first error of the packet path, which invalidates an experiment.
func (n *Network) GetFailure() error {
	if failure := n.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (n *Network) recordFailure(err error) {
	if err != nil {
		n.failure.CompareAndSwap(nil, &err)
	}
}

// Close removes the homes. The kernel frees a host's namespace when its last process has exited.
func (n *Network) Close() {
	n.isClosed.Store(true)
	n.tasks.Wait()
	var closers sync.WaitGroup
	for _, home := range n.listHomes() {
		closers.Go(home.close)
	}
	closers.Wait()
}
