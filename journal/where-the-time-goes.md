# Where the time goes in a whole rush

## The question for many machines

A whole rush into one uplink has 525 desktops, and needs about 190 GB of memory and 250 GB of disk at each end. One machine of 32 cores plays a ninth of it.
Is the whole rush bound by the link, by the nodes' cores and disks, or by waiting, and which moves make its tail? The smallest cluster that holds it has 15 machines of four cores at each end, and one for the lab.
