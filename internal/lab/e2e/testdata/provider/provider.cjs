// @ts-check
// Runs the npm package oidc-provider with its own sign-in pages, in a folder that has:
//   cert.pem, key.pem
//   people.json    the groups of each login, which is read at each use
//   down           while this exists, every new connection is dropped
// Its arguments are the issuer, and then the client's redirect addresses.
const { existsSync, readFileSync } = require('node:fs')
const { createServer } = require('node:https')

const [issuer, ...redirects] = process.argv.slice(2)

/** @param {unknown} _ @param {string} login */
function findAccount(_, login) {
  /** @type {string[] | undefined} */
  const groups = JSON.parse(readFileSync('people.json', 'utf8'))[login]
  return groups && { accountId: login, claims: () => ({ sub: login, email: `${login}@example.com`, email_verified: true, groups }) }
}

import(`${process.env.OIDC_PROVIDER}/lib/index.js`).then(({ default: Provider }) => {
  const provider = new Provider(issuer, {
    clients: [{
      client_id: 'driftdesk', token_endpoint_auth_method: 'none',
      grant_types: ['authorization_code', 'refresh_token'], redirect_uris: redirects,
    }],
    claims: { email: ['email', 'email_verified'], groups: ['groups'] },
    conformIdTokenClaims: false,
    clientBasedCORS: () => true,
    issueRefreshToken: () => true,
    expiresWithSession: () => false,
    rotateRefreshToken: true,
    findAccount,
  })
  createServer({ cert: readFileSync('cert.pem'), key: readFileSync('key.pem') }, provider.callback())
    .on('connection', socket => existsSync('down') && socket.destroy())
    .listen(Number(new URL(issuer).port), '127.0.0.1', () => console.log('listening'))
})
