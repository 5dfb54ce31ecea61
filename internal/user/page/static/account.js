// @ts-check
// Signing in and out. The token is never in an address, which a browser would keep. It stays in the vault.

import { ask, Failure, stop } from './client.js'
import { field, find, say, showView, sleep } from './dom.js'
import * as vault from './vault.js'
import { whyNotFound, whySignedOut } from './words.js'

const longestFile = 64 << 10

const session = new AbortController()

/** Is aborted once the user has signed out, in any tab. */
export const signedOut = session.signal

const tabs = new BroadcastChannel('sign out')
tabs.onmessage = leave

// A page that the browser has put aside, for its Back button, may have heard nothing.
addEventListener('pageshow', ({ persisted }) => persisted && vault.emptied() && leave())

/** Takes away what the page shows and holds at once, since it may be long before a new page can be loaded. */
async function leave() {
  if (signedOut.aborted) return
  const shut = vault.shut()
  session.abort()
  showView('waiting')
  say('#waiting-title', 'Signing out…')
  say('#waiting-text', '')
  find('#waiting-leave').hidden = true
  find('#desktops').replaceChildren()
  history.replaceState(null, '', '/')
  await Promise.allSettled([shut.then(() => showView('signed-out')), stop()]) // the next page tries the vault again, and says what is wrong with it
  while (!await reachable()) await sleep(2)
  location.reload()
}

function reachable() {
  const image = new Image()
  image.src = `/page/icon.svg?${Math.random()}`
  return new Promise(resolve => ['load', 'error'].forEach(type => image.addEventListener(type, () => resolve(type === 'load'))))
}

/** The next person could paste whatever is there. A browser allows this only just after a click or a key. */
const emptyClipboard = () => navigator.clipboard.writeText('').catch(() => {})

export function signOut() {
  emptyClipboard()
  vault.empty()
  tabs.postMessage(null)
  leave()
}

/** Returns what the user has, once the cluster has taken their token. */
export async function signIn() {
  if (location.hash.startsWith('#token=')) {
    history.replaceState(null, '', '/')
    say('#sign-in-trouble', 'A link no longer signs you in, since browsers keep links. Use your sign-in code or file, or ask your help desk for one.')
  }
  for (let offered = await vault.take(); ; offered = undefined) {
    try {
      await vault.keep(await ask('signIn', offered ?? await prompt()))
      const own = await list()
      if (field('#remember').checked) vault.remember(true)
      return own
    } catch (error) {
      const failure = Failure.of(error)
      if (!failure.shutOut) throw failure
      vault.drop()
      say('#sign-in-trouble', whySignedOut(failure))
    }
  }
}

/** @returns {Promise<string>} a token, or a file's text */
function prompt() {
  showView('sign-in')
  const file = field('#file'), code = field('#code')
  field('#remember').checked = false
  code.focus()
  find('#choose').onclick = () => file.click()
  return new Promise(resolve => {
    /** @param {FileList | null | undefined} files */
    const take = files => files?.length && resolve(files[0].size > longestFile ? '' : files[0].text())
    file.onchange = () => take(file.files)
    find('#sign-in').ondragover = event => event.preventDefault()
    find('#sign-in').ondrop = event => {
      event.preventDefault()
      take(event.dataTransfer?.files)
    }
    find('#sign-in-form').onsubmit = event => {
      event.preventDefault()
      emptyClipboard()
      resolve(code.value)
    }
  }).finally(() => { file.value = code.value = '' })
}

async function list() {
  showView('waiting')
  say('#waiting-title', 'Finding your desktops…')
  say('#waiting-text', '')
  const late = setTimeout(() => {
    say('#waiting-text', 'Driftdesk is not answering yet, and this page keeps trying. If your network is fine and this lasts, tell your help desk.')
    find('#waiting-leave').hidden = false
  }, 6000)
  try {
    for (let rest = 1; ; await sleep(rest = Math.min(1.5 * rest, 15))) {
      try {
        return await ask('ListOwnDesktops', {})
      } catch (error) {
        const failure = Failure.of(error)
        if (failure.shutOut) throw failure
        clearTimeout(late)
        find('#waiting-leave').hidden = false
        say('#waiting-text', whyNotFound(failure))
      }
    }
  } finally {
    clearTimeout(late)
  }
}
