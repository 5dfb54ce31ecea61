# What proves that a site was declared lost

| Option | Why not |
|---|---|
| Refuse until two sites have answered | Two of three sites that are lost together could never be declared, and a site can still fall silent between the two passes |
| Have the cluster's key sign | It is often at the lost site, or at a silent one, just when it is needed |
| Pass the admin's token on | It would go to the lost site's machines, which may have been stolen |
| A key that is derived from the admin's token | Chosen. The roster lists its public half with the credential. Any node that takes the order can sign, and none that has never seen a token |

A node that has seen an admin's token could give the order anyway, so the key adds no power while the credential lasts.
The roster keeps the keys of credentials that have ended, since a lost site may return years later and must still stop.
