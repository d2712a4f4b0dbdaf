# Practice

A new process [served almost nothing for half a minute](warming-up.md). An idle node now runs a private cluster inside its process until its code is compiled.
