# Sourced with bin, image and published set. Starts two sites with that image, and pushes what is published.
# WORK_CORES confines the nodes of work to some cores, and MBIT sets the rate of both links.
ip link set lo up
mount -t tmpfs tmpfs /mnt
cd /mnt
exec 3>&1 >log 2>&1
trap 'tail log >&3' ERR
export DRIFTDESK_CLIENT=$PWD/client.toml XDG_CACHE_HOME=$PWD/cache

port=26000
for node in {home,work}/{1,2,3}; do
  mkdir -p $node
  flags=(--address 127.0.0.1:$port --api 127.0.0.1:$((port + 1)) --bind 127.0.0.1 --config "$PWD/$node/node.toml" --data-dir "$PWD/$node/data" --run-dir "$PWD/$node/run")
  if [ $node = home/1 ]; then
    "$bin" init $node "${flags[@]}"
  else
    "$bin" join "$("$bin" invite $node | grep -o 'ddj1_[^ ]*' | sed -n 1p)" "${flags[@]}"
    echo "shared_layers = [\"$PWD/home/1/data/layers\"]" >>$node/node.toml
  fi
  [ -z "${qemu:-}" ] || echo "qemu = \"$qemu\"" >>$node/node.toml
  confine=()
  [[ $node = home/* || -z ${WORK_CORES:-} ]] || confine=(taskset -c "$WORK_CORES")
  "${confine[@]}" "$bin" node --config $node/node.toml &
  port=$((port + 2))
done
"$bin" image import "$image" --name base --site home
if [ -n "$published" ]; then
  "$bin" image import "$published" --name patched --on base --site home
  "$bin" image push patched
fi
for site in home work; do "$bin" site uplink $site --mbit "${MBIT:-100}" --copy-ahead=false; done # so that the move sends everything

write() { # write OLD NEW gives the desktop the blocks that differ
  qemu-img create -q -f qcow2 -o cluster_size=4096 -b "$2" -F raw changes.qcow2
  qemu-img rebase -q -b "$1" -F raw changes.qcow2
  "$bin" disk serve alice --listen ./nbd.sock &
  until [ -S nbd.sock ]; do kill -0 $! && sleep 0.2; done
  qemu-img rebase -u -b "nbd+unix:///?socket=$PWD/nbd.sock" -F raw changes.qcow2
  qemu-img commit -q -d changes.qcow2
  kill $!
  wait $! || true
  rm -f nbd.sock changes.qcow2
}
