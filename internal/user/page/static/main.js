// @ts-check
// Signs the user in, and then shows what the address names: #/NAME is a desktop, and all else the list.

import { signedOut, signIn, signOut } from './account.js'
import { Failure, running } from './client.js'
import { find, say, showView } from './dom.js'
import { showHome } from './home.js'
import { showVisit } from './visit.js'
import { sentence } from './words.js'

/** @type {(action: string) => void} */
let act = () => {}

document.onclick = ({ target }) => {
  const action = target instanceof HTMLElement && target.dataset.do
  if (!action) return
  Reflect.get(find('#menu'), 'togglePopover').call(find('#menu'), false)
  if (action === 'signOut') signOut()
  else act(action)
}

addEventListener('hashchange', () => location.hash.startsWith('#token=') && location.reload())

async function main() {
  const own = await signIn()
  let view = new AbortController()
  const route = () => {
    view.abort()
    if (signedOut.aborted) return
    view = new AbortController()
    const desktop = own.desktops.find(({ name }) => location.hash === `#/${encodeURIComponent(name)}`)
    if (desktop) act = showVisit(desktop.name, own.sites, view.signal)
    else showHome(own, view.signal)
  }
  addEventListener('hashchange', route)
  signedOut.onabort = route
  route()
}

Promise.all([running, main()]).catch(error => {
  showView('waiting')
  say('#waiting-title', 'This page cannot go on')
  say('#waiting-text', `${sentence(Failure.of(error).message)} Your desktop is not affected. Reload the page to try again.`)
})
