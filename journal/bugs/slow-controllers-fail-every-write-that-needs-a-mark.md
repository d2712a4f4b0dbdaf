# Slow controllers failed every write that needed a mark

**Found by** a tester, a model, whose script was lost. The fixer of health, a model, showed it again in a simulated world.

**How it showed.** With one replica away and commits of 700 ms, every write failed, whatever its timeout, though two replicas had stored it.

**Cause.** `Marker` gave a command 500 ms, and then sent a new one and ignored the answer to the old. It also kept only three under way, so a mark could wait out a whole commit before it was sent.

**Fix.** A command stands for as long as one of its marks is wanted, and is then withdrawn. While three are unanswered, one more goes every 100 ms, up to 32.

**Cost.** A coordinator may have 32 commands at slow controllers, where it had three. A write still fails if its timeout is shorter than the commit under way and its own.

**Test.** `SlowControllersTest`.
