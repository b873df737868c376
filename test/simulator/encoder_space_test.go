package simulator

import (
	"testing"
	"time"
)

// refuseLargePuts leaves each encoder too little space for the parity of size bytes, and repeats a put of that size until the leader's backoff is long.
func (c *cluster) refuseLargePuts(size int64) {
	for _, h := range c.hosts {
		h.disk.quota = 3 * size
	}
	c.RunFor(10 * time.Second)
	for startedAt := c.GetNow(); c.GetNow()-startedAt < 3*time.Minute; c.RunFor(time.Second) {
		c.assertResult(c.putObject(0, size), resultRefused)
	}
}

func (c *cluster) putObject(index int, size int64) (op *operation) {
	c.runOperations(1, func(cl *client, _ int, done func()) {
		op = cl.storeObjects(c.objects[index:index+1], size, false, done)[0]
	})
	return op
}

func TestRefusedLargePutsBlockNoSmallWrite(t *testing.T) {
	t.Parallel()
	for name, write := range map[string]func(*cluster){
		"put": func(c *cluster) { c.assertResult(c.putObject(1, smallObjectSize), resultOK) },
		"import": func(c *cluster) {
			c.runOperations(1, func(cl *client, _ int, done func()) { cl.importObjects(c.objects[1:2], smallObjectSize, done) })
			c.pollProtection(5*time.Second, c.objects[1])
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScript(t, awaitedShape, func(c *cluster) {
				c.refuseLargePuts(1 << 20)
				write(c)
			})
		})
	}
}

func TestPutSucceedsAsSoonAsItsParityFits(t *testing.T) {
	t.Parallel()
	runScript(t, awaitedShape, func(c *cluster) {
		c.refuseLargePuts(1 << 20)
		for _, h := range c.hosts {
			h.disk.quota *= 4
		}
		c.assertResult(c.putObject(0, 1<<20), resultOK)
	})
}
