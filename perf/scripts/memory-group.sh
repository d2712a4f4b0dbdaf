# Sourced by the scripts that limit memory. It makes a cgroup, $group, beneath their own.
# With cgroups v2, their own must already pass the memory controller on, or CGROUP must name one that does.
if own=$(grep :memory: /proc/self/cgroup); then
  group=${CGROUP:-/sys/fs/cgroup/memory${own##*:}}/quillstone-$$
  limit=memory.limit_in_bytes usage=memory.usage_in_bytes cache=cache anonymous=rss unlimited=-1
else
  group=${CGROUP:-/sys/fs/cgroup$(sed -n 's/^0:://p' /proc/self/cgroup)}/quillstone-$$
  limit=memory.max usage=memory.current cache=file anonymous=anon unlimited=max
fi
mkdir "$group"

# The kernel takes a moment to let go of a process that has ended.
remove_group() { rmdir "$group" 2>/dev/null || { sleep 3 && rmdir "$group"; }; }
counter() { sed -n "s/^$1 //p" "$group/memory.stat"; }
uncached_bytes() { echo $(($(<"$group/$usage") - $(counter "$cache"))); }

[[ -f $group/$limit ]] || { echo "$group has no memory controller" >&2; remove_group; exit 1; }
