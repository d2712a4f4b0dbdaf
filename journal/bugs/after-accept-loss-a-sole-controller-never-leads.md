# After `accept-loss`, a sole controller never leads

**Open. Found by** two testers of the record, both models. The case has this file's name.

**How it shows.** A cluster had one controller, where the manual asks for three or five. That started from an old folder, and `accept-loss` was accepted. No leader followed within 90 s, and no node joined, in six runs of six. A restart of the controller ended it, the one time that was tried. Runs with three controllers recovered.

**Cause.** Not found, and no fix has been tried. There is no control run, and no test.
