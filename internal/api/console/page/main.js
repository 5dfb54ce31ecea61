// @ts-check
// The frame around the views, signing in, and the keys.

import { drawDialog, toast } from './actions.js'
import { redeem, signedIn, useToken } from './api.js'
import { desktop } from './desktop.js'
import { desktops } from './desktops.js'
import { byId, h, patch } from './dom.js'
import { events } from './history.js'
import { images } from './images.js'
import { nodes } from './nodes.js'
import { overview } from './overview.js'
import { badge, button, empty, muted, notice } from './parts.js'
import { guardClicks, watchTarget } from './pointer.js'
import { rush } from './rush.js'
import { cluster, explain, href, leave, place, redraw, run } from './state.js'

const views = new Map(Object.entries({ overview, desktops, desktop, nodes, images, history: events, rush }))
const tabs = ['Overview', 'Desktops', 'Nodes', 'Images', 'History', 'Rush']
const themes = ['auto', 'light', 'dark']

/** The element to focus once the page has been drawn. */
let focusNext = ''

const brand = () => h('span.brand', {}, h('img', { src: 'console/icon.svg', alt: '', width: 24, height: 24 }), 'Driftdesk')

const theme = () => localStorage.getItem('theme') ?? themes[0]

function nextTheme() {
  localStorage.setItem('theme', themes[(themes.indexOf(theme()) + 1) % themes.length])
  redraw()
}

/** @param {Event} event */
function pasteToken(event) {
  event.preventDefault()
  const text = /** @type {HTMLInputElement} */ (byId('token')).value.trim()
  cluster.trouble = /^[\w.-]+$/.test(text) ? '' : 'That is not a token. Paste what stands between the quotes after "token =".'
  if (!cluster.trouble) useToken(text)
  redraw()
}

const signIn = () => h('main.door', { 'data-key': 'door' }, h('section.card', {},
  h('h1', {}, brand()),
  cluster.trouble && notice('bad', h('span', { id: 'refusal', role: 'alert' }, cluster.trouble)),
  h('p', {}, 'To sign in, run this with your client file, and open the link that it prints.'),
  h('pre', { id: 'how' }, 'driftdesk console'),
  location.protocol === 'https:' && h('form', { onsubmit: pasteToken },
    h('label', {}, muted('Or, if your browser trusts this address, paste the token from your client file. It stays in this tab.'),
      h('input', { id: 'token', type: 'password', required: true, autocomplete: 'off' })),
    h('button.primary', {}, 'Sign in'))))

function frame() {
  const { view, params } = place(), draw = views.get(view) ?? overview
  const current = tabs.find(tab => tab.toLowerCase().startsWith(view)) ?? tabs[0]
  document.title = `${params.name ?? current} · Driftdesk`
  return [
    h('header.top', {}, brand(),
      h('nav', {}, tabs.map((tab, i) => h('a', {
        href: href(tab.toLowerCase()), 'aria-current': tab === current && 'page', 'aria-keyshortcuts': String(i + 1), title: `Key ${i + 1}`,
      }, tab))),
      h('span', { id: 'feed', role: 'status' }, cluster.trouble ? badge('reconnecting', 'bad') : cluster.node && badge(`live from ${cluster.node}`, 'good')),
      h('span', { id: 'who' }, cluster.operator, cluster.role !== cluster.operator && muted(` · ${cluster.role}`)),
      button(`Theme: ${theme()}`, nextTheme, { id: 'theme', class: 'quiet' }),
      button('Sign out', leave, { id: 'leave', class: 'quiet' })),
    h('main', { 'data-key': view, tabindex: -1 },
      h('div.alarms', {}, cluster.trouble && notice('bad', h('b', {}, 'All that is shown is old. '), cluster.trouble)),
      ...cluster.node ? draw(params) : [empty('Connecting…')]),
  ]
}

function paint() {
  document.documentElement.dataset.theme = theme()
  watchTarget(() => {
    patch(byId('app'), signedIn() ? frame() : [signIn()])
    drawDialog()
  })
  if (focusNext) document.getElementById(focusNext)?.focus()
  focusNext = ''
}

/** Takes a link's code out of the address bar and the history before it is used. */
async function arrive() {
  const code = /^#code=(\w+)$/.exec(location.hash)?.[1]
  if (code) {
    history.replaceState(null, '', location.pathname)
    await redeem(code).then(() => { cluster.trouble = '' }, error => { cluster.trouble = explain(error) })
  }
  redraw()
}

guardClicks(() => toast('The page changed under the pointer, so that click did nothing.'))
addEventListener('hashchange', arrive)
addEventListener('keydown', event => {
  if (event.ctrlKey || event.metaKey || event.altKey || event.target instanceof Element && event.target.closest('input, select, dialog')) return
  const tab = tabs[Number(event.key) - 1]
  if (tab) location.hash = href(tab.toLowerCase())
  if (event.key !== '/') return
  event.preventDefault()
  if (!['desktops', 'history'].includes(place().view)) location.hash = href('desktops')
  focusNext = 'search'
  redraw()
})

arrive().then(() => run(paint))
